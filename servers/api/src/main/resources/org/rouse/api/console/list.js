import {get} from './api.js';
import {card, note, table, tag} from './dom.js';
import {count} from './format.js';

export const missing = answer => answer.missing.length > 0
  && tag('p', {class: 'gap'}, `No leader answered for ${answer.missing.join(', ')}, so this leaves them out.`);

/** A searchable page of one of the API's lists. Those in order of name can be leafed through. */
export function list({title, path, hint, columns, ifEmpty, about, byName = false}) {
  return {
    title: () => title,
    hint,
    async render({search, cursors}) {
      const answer = await get(path, {search, after: cursors.at(-1)});
      return [
        missing(answer),
        card(null,
          table(columns(answer.now_us), answer.rows, search ? 'Nothing fits this search.' : ifEmpty),
          answer.total > 0 && tag('footer', {},
            tag('span', {id: 'total'}, `${count(answer.rows.length)} of ${count(answer.total)}`),
            cursors.length > 0 && tag('button', {'data-action': 'previous'}, 'Previous'),
            answer.more && (byName
              ? tag('button', {'data-action': 'next', 'data-after': answer.rows.at(-1).name}, 'Next')
              : tag('span', {}, 'Search to find the others.')))),
        note(about),
      ];
    },
  };
}
