// One point: where it stands, who holds it, and what it has shown.

import {get} from './api.js';
import {overrideButton, range} from './commands.js';
import {card, link, note, searchLink, tag} from './dom.js';
import {dateAndTime, localTime, plain} from './format.js';
import {missing, nothingListed} from './list.js';
import {holdColumns} from './lists.js';
import {age, condition, crumbs, reading} from './points.js';
import {latest} from './recalled.js';
import {asText, exportButton, requireAll} from './sheets.js';
import {bounds, spanOf, spanPicker} from './span.js';
import {table} from './table.js';
import {trendChart} from './trend.js';

const HEADINGS = ['time', 'zone', 'device', 'point', 'value', 'note'];
const CHANGES = 100;
const CHANGES_EVERY_MS = 5000;

const remark = row => row.value === null ? 'gap' : row.carried ? 'carried' : row.instant ? 'instant' : '';

/** A later page starts with where its series stands, which the page before has said. */
const everyChange = (name, query) => async since => {
  const page = await get('trends', {name, ...query, since: since ?? query.since});
  requireAll(page.incomplete ? [name] : []);
  const rows = page.series.flatMap(({device, point, role, rows: changes}) => changes.slice(since && role !== 'event' ? 1 : 0).map(row =>
    [...localTime(Date.parse(row.at)), asText(device), asText(point), typeof row.value === 'string' ? asText(row.value) : plain(row.value), remark(row)]));
  return {rows, next: page.next};
};

/** Words cannot be charted. */
function changes(memory, name, query) {
  const {answer, trouble} = latest(memory, CHANGES_EVERY_MS, () => get('trends', {name, ...query}));
  const rows = answer?.series[0].rows ?? [];
  return [
    trouble && note(trouble),
    table([['From', row => dateAndTime(row.at)], ['Value', row => plain(row.value)], ['', remark]], rows.slice(0, CHANGES),
      answer ? 'There was none in that time.' : 'Looking…'),
    (rows.length > CHANGES || answer?.next) && note('These are only the first. Choose a shorter time, or export them all.'),
  ];
}

const tile = (label, ...value) => tag('div', {class: 'tile'}, tag('div', {}, value), label);

export const point = {
  title: (device, params) => `${device}.${params.get('point')}`,
  section: 'points',
  async render(view) {
    const {name: device, params, memory} = view;
    const answer = await get('points', {under: device, point: params.get('point'), limit: 1});
    const row = answer.rows.find(one => one.device === device && one.point === params.get('point'));
    if (!row) {
      return [crumbs(device), card(null, tag('p', {class: 'empty'}, nothingListed(answer, 'The site has no such point.'))), missing(answer)];
    }
    const [name, span] = [`${device}.${row.point}`, spanOf(view, '1h')];
    const query = bounds(span, answer.now_us / 1000);
    return [
      crumbs(device),
      tag('div', {class: 'tiles'},
        tile(`${row.role} ${range(row)}`, reading(row)),
        tile('age', tag('b', {}, age(row, answer.now_us))),
        tile('health', condition(row))),
      tag('div', {class: 'tools'}, overrideButton(row), link('why', device, 'Why it is so'),
        searchLink('audit', device, 'Its audit'), searchLink('transactions', device, 'Its transactions')),
      row.role !== 'slot' && card(null,
        tag('div', {class: 'tools'}, spanPicker(view, span), exportButton(`${name}-${span.words}`, HEADINGS, everyChange(name, query))),
        row.type === 'string' ? changes(memory, name, query) : trendChart(row, span, answer.now_us)),
      row.holds.length > 0 && card('Holds', table(holdColumns(answer.now_us).slice(1), row.holds, ''),
        row.base !== null && note(`With no hold it falls back to ${plain(row.base, row.unit)}.`)),
    ];
  },
};
