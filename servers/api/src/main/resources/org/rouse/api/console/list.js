import {get} from './api.js';
import {card, note, tag} from './dom.js';
import {count} from './format.js';
import {button} from './presses.js';
import {steady, table} from './table.js';

/** It floats over the page, so that no row moves when it appears. */
export const forgotten = answer => answer.new_leaders.length > 0
  && note(`The leader of ${answer.new_leaders.join(', ')} took over meanwhile, so what happened there before is left out.`);

export const missing = answer => answer.missing.length > 0
  && tag('p', {class: 'gap', role: 'alert'}, `No leader answered for ${answer.missing.join(', ')}, so this leaves them out.`);

/** What to say of an empty list, which proves nothing while a building is missing from it. */
export const nothingListed = (answer, ifWhole) =>
  answer.missing.length > 0 ? 'Nothing is listed by the buildings that answered.' : ifWhole;

/** The buttons that leaf through a list. `next` is the cursor of the next page, if there is one. */
export const pager = ({cursors, leafTo}, next) => [
  cursors.length > 0 && button('Previous', 'page', () => leafTo(cursors.slice(0, -1))),
  next && button('Next', 'page', () => leafTo([...cursors, next])),
];

export const given = (setting, view) => typeof setting === 'function' ? setting(view) : setting;

/**
 * A searchable page of one of the API's lists. Those in order of name can be leafed through. `byName`, `ifEmpty` and `query`
 * may be functions of the view.
 */
export function list({title, path, hint, everyMs, columns, ifEmpty, about, query, tools, key = row => row.name, byName = false, more = () => null}) {
  return {
    title: () => title,
    hint,
    everyMs,
    async render(view) {
      const {search, cursors, memory, status} = view;
      const answer = await get(path, {search, after: cursors.at(-1), ...given(query, view)});
      const extra = await more(memory, search, status);
      const nothing = nothingListed(answer, search ? 'Nothing fits this search.' : given(ifEmpty, view));
      const isByName = given(byName, view);
      return [
        tools && tag('div', {class: 'tools'}, tools(view)),
        card(null,
          table(columns(answer.now_us), steady(memory, answer.rows, key), nothing, 'steady'),
          answer.total > 0 && tag('footer', {},
            tag('span', {id: 'total'}, `${count(answer.rows.length)} of ${count(answer.total)}`),
            pager(view, answer.more && isByName && key(answer.rows.at(-1))),
            answer.more && !isByName && tag('span', {}, 'Search to find the others.'))),
        missing(answer),
        note(about),
        extra,
      ];
    },
  };
}
