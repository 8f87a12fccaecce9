import {get} from './api.js';
import {card, note, tag} from './dom.js';
import {count} from './format.js';
import {steady, table} from './table.js';

/** It floats over the page, so that no row moves when it appears. */
export const forgotten = answer => answer.new_leaders.length > 0
  && note(`The leader of ${answer.new_leaders.join(', ')} took over meanwhile, so what happened there before is left out.`);

export const missing = answer => answer.missing.length > 0
  && tag('p', {class: 'gap', role: 'alert'}, `No leader answered for ${answer.missing.join(', ')}, so this leaves them out.`);

/** What to say of an empty list, which proves nothing while a building is missing from it. */
export const nothingListed = (answer, ifWhole) =>
  answer.missing.length > 0 ? 'Nothing is listed by the buildings that answered.' : ifWhole;

/** A searchable page of one of the API's lists. Those in order of name can be leafed through. */
export function list({title, path, hint, columns, ifEmpty, about, key = row => row.name, byName = false, more = () => null}) {
  return {
    title: () => title,
    hint,
    async render({search, cursors, memory, status}) {
      const answer = await get(path, {search, after: cursors.at(-1)});
      const extra = await more(memory, search, status);
      const nothing = nothingListed(answer, search ? 'Nothing fits this search.' : ifEmpty);
      return [
        card(null,
          table(columns(answer.now_us), steady(memory, answer.rows, key), nothing, 'steady'),
          answer.total > 0 && tag('footer', {},
            tag('span', {id: 'total'}, `${count(answer.rows.length)} of ${count(answer.total)}`),
            cursors.length > 0 && tag('button', {'data-action': 'previous'}, 'Previous'),
            answer.more && (byName
              ? tag('button', {'data-action': 'next', 'data-after': answer.rows.at(-1).name}, 'Next')
              : tag('span', {}, 'Search to find the others.')))),
        missing(answer),
        note(about),
        extra,
      ];
    },
  };
}
