// Files for a spreadsheet. They are the same, byte for byte, as those of the commands' --csv.

import {get} from './api.js';
import {order} from './outcomes.js';
import {button} from './presses.js';

/** Excel takes a file for UTF-8 only if it starts with this. */
const BYTE_ORDER_MARK = '\uFEFF';
const NUMBER_DATE_OR_TRUTH = /^(?:[\d\s.,:/e%+-]+|true|false)$/i;
/** In many locales a spreadsheet also starts a cell after a semicolon, whatever the quotes. */
const FORMULA_START = /(?:^|(?<=[;\t\r\n]))(?=[\s"]*[=+@-])/g;
const NEEDS_QUOTES = /^[\0-#]|[",\r\n]|[\0- ]$/;
const TO_SAVE_MS = 60_000;

/** For whatever a user wrote. */
export const asText = cell => !cell ? '' : NUMBER_DATE_OR_TRUTH.test(cell) ? `'${cell}` : cell.replace(FORMULA_START, '\'');

const line = cells => `${cells.map(cell => String(cell ?? '')).map(cell => NEEDS_QUOTES.test(cell) ? `"${cell.replaceAll('"', '""')}"` : cell)}\n`;

export function requireAll(missing) {
  if (missing.length > 0) {
    throw Object.assign(new Error(`some of ${missing.join(', ')} cannot be read now`), {status: 503});
  }
}

/** A list's answer, if no building is missing from it. */
export async function getWhole(path, query) {
  const answer = await get(path, query);
  requireAll(answer.missing);
  return answer;
}

/**
 * `read` takes a cursor, null at first, and gives `rows` and the `next` cursor. A page that fails is asked for again, and
 * nothing is saved unless it is whole.
 */
export const exportButton = (name, headings, read) => button('Export CSV', '', () => {
  const file = `${name.replace(/[^\p{L}\p{N}.-]+/gu, '_')}.csv`;
  const pieces = [BYTE_ORDER_MARK, line(headings)];
  let cursor = null;
  order({title: `Export ${file}`, done: 'saved', onlyReads: true}, async isWanted => {
    do {
      const {rows, next} = await read(cursor);
      pieces.push(new Blob(rows.map(line)));
      cursor = next;
    } while (cursor && isWanted());
    if (isWanted()) {
      const href = URL.createObjectURL(new Blob(pieces, {type: 'text/csv'}));
      Object.assign(document.createElement('a'), {href, download: file}).click();
      setTimeout(() => URL.revokeObjectURL(href), TO_SAVE_MS);
    }
    return {};
  });
});
