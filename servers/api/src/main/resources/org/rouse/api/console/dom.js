// Builds pages from nodes. A string always becomes a text node, so nothing that a user wrote can become markup.

const SHAPES = new Set(['svg', 'g', 'line', 'rect', 'circle', 'path', 'text', 'title']);

export function tag(name, attributes, ...children) {
  const element = SHAPES.has(name)
    ? document.createElementNS('http://www.w3.org/2000/svg', name)
    : document.createElement(name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.append(...children.flat(Infinity).filter(child => child !== null && child !== false));
  return element;
}

export const link = (page, name) => tag('a', {href: `#${page}/${encodeURIComponent(name)}`}, name);
export const note = (...text) => tag('p', {class: 'note'}, text);
export const card = (title, ...body) => tag('section', {}, title && tag('h2', {}, title), body);

const GOOD = ['ok', 'up', 'committed', 'met', 'enabled'];
const BAD = ['down', 'aborted', 'refused', 'overdue', 'silent', 'fault', 'low', 'low-battery', 'not met', 'leaderless',
  'unserved', 'unheard', 'halted', 'safety', 'raised', 'missed', 'blocked', 'unworkable'];
const QUIET = ['not reached', 'elsewhere', 'unknown', 'bound', 'out-of-service'];

export function badge(word) {
  const tone = GOOD.includes(word) ? 'good' : BAD.includes(word) ? 'bad' : QUIET.includes(word) ? 'quiet' : 'warn';
  return word ? tag('span', {class: `badge ${tone}`}, word) : null;
}

/** Each column is its heading, what it shows of a row, and optionally its class. */
export function table(columns, rows, ifEmpty) {
  if (rows.length === 0) {
    return tag('p', {class: 'empty'}, ifEmpty);
  }
  return tag('table', {},
    tag('thead', {}, tag('tr', {}, columns.map(([heading, , kind = '']) => tag('th', {class: kind}, heading)))),
    tag('tbody', {}, rows.map(row =>
      tag('tr', {}, columns.map(([, cell, kind = '']) => tag('td', {class: kind}, cell(row)))))));
}

/** Changes only what differs, so that a refresh does not swallow a click, the focus or a selection. */
export function update(shown, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, index) => {
    const old = shown.childNodes[index];
    if (!old) {
      shown.append(child);
    } else if (old.isEqualNode(child)) {
      return;
    } else if (old.cloneNode().isEqualNode(child.cloneNode())) {
      update(old, child);
    } else {
      old.replaceWith(child);
    }
  });
  while (shown.childNodes.length > children.length) {
    shown.lastChild.remove();
  }
}
