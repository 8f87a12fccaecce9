// The stretch of time that a page shows. It is kept in the address, and its dates are the site's.

import {tag} from './dom.js';
import {localTime} from './format.js';

const DAY_MS = 86_400_000;
const LENGTHS = new Map([['5m', 300_000], ['1h', 3_600_000], ['8h', 28_800_000], ['24h', DAY_MS], ['7d', 7 * DAY_MS], ['30d', 30 * DAY_MS]]);

/** It is found by halving, since a change of the clocks can take a day's midnight away. */
function startOfDay(date, daysOn) {
  const utcMs = Date.parse(date) + daysOn * DAY_MS;
  const wanted = new Date(utcMs).toISOString().slice(0, 10);
  let [before, within] = [utcMs - DAY_MS, utcMs + DAY_MS];
  while (within - before > 1) {
    const middle = Math.floor((before + within) / 2);
    [before, within] = localTime(middle)[0] < wanted ? [middle, within] : [before, middle];
  }
  return within;
}

const dateIn = (params, name) => /^2\d{3}-\d\d-\d\d$/.test(params.get(name)) && Date.parse(params.get(name)) ? params.get(name) : '';

/** Either `lastMs`, for a stretch that ends now, or `sinceMs` and maybe `untilMs`. The last date counts to its end. */
export function spanOf({params}, usual) {
  const to = dateIn(params, 'to');
  const from = dateIn(params, 'from') || to;
  if (!from) {
    const last = LENGTHS.has(params.get('last')) ? params.get('last') : usual;
    return {words: `last-${last}`, last, lastMs: LENGTHS.get(last)};
  }
  const [first, final] = to && to < from ? [to, from] : [from, to];
  return {words: final ? `${first}-to-${final}` : `from-${first}`, sinceMs: startOfDay(first, 0), untilMs: final ? startOfDay(final, 1) : null};
}

/** As the API takes it. "Now" is the leaders', since a browser's clock may be wrong. */
export const bounds = ({lastMs, sinceMs, untilMs}, nowMs) =>
  ({since: new Date(sinceMs ?? nowMs - lastMs).toISOString(), until: untilMs ? new Date(untilMs).toISOString() : null});

export function spanPicker({params, address}, span) {
  const date = (name, label) => tag('label', {}, `${label} `,
    tag('input', {type: 'date', 'data-param': name, min: '2000-01-01', max: '2999-12-31', value: dateIn(params, name)}));
  return [
    tag('span', {class: 'choices'}, [...LENGTHS.keys()].map(last =>
      tag('a', {href: address({last, from: '', to: ''}), 'aria-current': last === span.last}, last))),
    date('from', 'From'),
    date('to', 'to'),
  ];
}
