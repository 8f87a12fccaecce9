// Tables, whose rows stay put under the pointer and the focus.

import {tag} from './dom.js';

/** Each column is its heading, what it shows of a row, and optionally its class. On a phone each cell shows its heading. */
export function table(columns, rows, ifEmpty, kind = '') {
  if (rows.length === 0) {
    return tag('p', {class: 'empty'}, ifEmpty);
  }
  return tag('table', {class: kind},
    tag('thead', {}, tag('tr', {}, columns.map(([heading, , kind = '']) => tag('th', {class: kind}, heading)))),
    tag('tbody', {}, rows.map(row => tag('tr', {class: row.gone ? 'gone' : '', 'data-place': row.place ?? ''},
      columns.map(([heading, cell, kind = '']) => tag('td', {class: kind, 'data-heading': heading}, cell(row)))))));
}

/**
 * The rows to show in the page's table of the class "steady". Those down to the one under the pointer or with the focus
 * keep their places, and are marked as gone if the list no longer has them. The others follow as they now are.
 */
export function steady(memory, rows, key) {
  const shown = [...document.querySelectorAll('#page table.steady tbody tr')];
  const keys = shown.map(row => row.dataset.place);
  const fresh = new Map(rows.map(row => [key(row), {...row, place: key(row)}]));
  const gone = keys.filter(place => memory.rows?.has(place)).map(place => [place, {...memory.rows.get(place), gone: true}]);
  memory.rows = new Map([...gone, ...fresh]);
  const pinned = keys.slice(0, shown.findLastIndex(row => row.matches(':hover, :focus-within')) + 1);
  return [...new Set([...pinned, ...fresh.keys()])].flatMap(place => memory.rows.get(place) ?? []);
}
