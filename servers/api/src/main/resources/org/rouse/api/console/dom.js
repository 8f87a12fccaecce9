// Builds pages from nodes. A string always becomes a text node, so nothing that a user wrote can become markup.

const SHAPES = new Set(['svg', 'g', 'line', 'rect', 'circle', 'path', 'text', 'title']);

const DIRECTION_CONTROLS = /\p{Bidi_Control}/gu;
const RIGHT_TO_LEFT = /[\u0590-\u08FF\uFB1D-\uFDFF\uFE70-\uFEFC\u{10800}-\u{10FFF}\u{1E800}-\u{1EFFF}]/u;
const LEFT_TO_RIGHT_MARK = '\u200E';

/** Keeps a user's words from reordering what stands beside them, such as the later fields of a tuple. */
function keptInOrder(text) {
  const harmless = text.replace(DIRECTION_CONTROLS, '\uFFFD');
  return RIGHT_TO_LEFT.test(harmless) ? harmless.replace(/(?=["(])|$/g, LEFT_TO_RIGHT_MARK) : harmless;
}

export function tag(name, attributes, ...children) {
  const element = SHAPES.has(name)
    ? document.createElementNS('http://www.w3.org/2000/svg', name)
    : document.createElement(name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.append(...children.flat(Infinity).filter(child => ![null, undefined, false, ''].includes(child))
    .map(child => typeof child === 'string' ? keptInOrder(child) : child));
  return element;
}

export const link = (page, name, text = name) => tag('a', {href: `#${page}/${encodeURIComponent(name)}`}, text);
export const searchLink = (page, search, text) => tag('a', {href: `#${page}?${new URLSearchParams({search})}`}, text);
export const note = (...text) => tag('p', {class: 'note'}, text);
export const card = (title, ...body) => tag('section', {}, title && tag('h2', {}, title), body);

const GOOD = ['ok', 'up', 'committed', 'met', 'enabled', 'applied', 'on', 'saved', 'done'];
const BAD = ['down', 'aborted', 'refused', 'overdue', 'dropped', 'left-out', 'unproven', 'silent', 'fault', 'low', 'low-battery', 'not met', 'leaderless',
  'unserved', 'unreachable', 'unheard', 'radio', 'halted', 'safety', 'raised', 'missed', 'repeat', 'blocked', 'unworkable', 'error',
  'critical', 'high', 'failed'];
const QUIET = ['not reached', 'elsewhere', 'unknown', 'bound', 'out-of-service', 'off', 'sending'];

const toneOf = word => GOOD.includes(word) ? 'good' : BAD.includes(word) ? 'bad' : QUIET.includes(word) ? 'quiet' : 'warn';
export const badge = (word, tone = toneOf(word)) => word ? tag('span', {class: `badge ${tone}`}, word) : null;

/** Changes only what differs, so that a refresh does not swallow a click, the focus or a selection. */
export function update(shown, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, index) => {
    const old = shown.childNodes[index];
    if (!old) {
      shown.append(child);
    } else if (old.nodeName === child.nodeName && old.nodeType === Node.ELEMENT_NODE) {
      old.getAttributeNames().filter(name => !child.hasAttribute(name)).forEach(name => old.removeAttribute(name));
      child.getAttributeNames().filter(name => old.getAttribute(name) !== child.getAttribute(name))
        .forEach(name => old.setAttribute(name, child.getAttribute(name)));
      old.press = child.press;
      if (!old.drawsItself) {
        update(old, child);
      }
    } else if (!old.isEqualNode(child)) {
      old.replaceWith(child);
    }
  });
  while (shown.childNodes.length > children.length) {
    shown.lastChild.remove();
  }
}
