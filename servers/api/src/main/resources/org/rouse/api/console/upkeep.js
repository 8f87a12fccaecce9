// The lists that a technician takes along: batteries, and radio links.

import {badge, link, searchLink, tag} from './dom.js';
import {count, duration, percent} from './format.js';
import {list} from './list.js';
import {asText, exportButton, getWhole} from './sheets.js';

const MOST_ROWS = 1000;
const DAY_MS = 86_400_000;
/** Each look is a pass over every device, and these change slowly. */
const EVERY_MS = 10_000;
const DUE = new Map([['', 'Fastest drains'], ['30', 'Due in 30 days'], ['90', 'Due in 90 days'], ['365', 'Due in a year']]);

const microamps = ua => `${ua.toFixed(1)} µA`;
const isRule = payer => !payer.includes(' ') && payer !== 'clients';
const dueDays = ({params}) => DUE.has(params.get('due')) ? params.get('due') : '';
const dueQuery = view => ({due_within_ms: dueDays(view) * DAY_MS});

const batterySheet = view => exportButton(dueDays(view) ? `batteries-due-in-${dueDays(view)}-days` : 'batteries',
  ['device', 'low', 'fitted', 'due', 'estimated_ua', 'allowance_ua', 'drained_by'],
  async after => {
    const {rows, more} = await getWhole('batteries', {search: view.search, limit: MOST_ROWS, after, ...dueQuery(view)});
    return {
      rows: rows.map(row => [asText(row.device), row.low, row.fitted, row.due, row.estimated_ua.toFixed(1), row.allowance_ua.toFixed(1), asText(row.drained_by)]),
      next: dueDays(view) && more && rows.at(-1).device,
    };
  });

export const batteries = list({
  title: 'Batteries',
  path: 'batteries',
  hint: 'Device or rule',
  everyMs: EVERY_MS,
  key: row => row.device,
  query: dueQuery,
  byName: view => dueDays(view) !== '',
  tools: view => [
    tag('span', {class: 'choices'}, [...DUE].map(([due, label]) => tag('a', {href: view.address({due}), 'aria-current': due === dueDays(view)}, label))),
    batterySheet(view)],
  columns: () => [
    ['Device', row => [link('points', row.device), ' ', row.low && badge('low')]],
    ['Due', row => row.low ? 'now' : row.due, 'name'],
    ['Estimated drain', row => microamps(row.estimated_ua), 'number'],
    ['Against its allowance', row => [
      tag('meter', {max: row.allowance_ua, high: 0.99 * row.allowance_ua, optimum: 0, value: row.estimated_ua}),
      ` ${microamps(row.allowance_ua)}`]],
    ['Mostly for', ({drained_by: payer, drained_share: share}) =>
      payer && [isRule(payer) ? link('why', payer) : payer, ` (${percent(share)})`]],
    ['Parts', row => count(row.parts), 'number'],
    ['Samples', row => count(row.samples), 'number'],
    ['Counted for', row => duration(row.counted_s * 1000), 'number'],
  ],
  ifEmpty: view => dueDays(view) ? 'No battery is low, or due by a date that the site gives.' : 'The site has no devices on batteries.',
  about: 'Only “low” comes from the device. A due date needs the label battery_fitted in devices.csv. The drain is an estimate, from the parts '
    + 'and samples of the last day or two. An export has every battery that is due, or the worst 1,000 drains.',
});

const ifLearnt = cell => row => row.hops > 0 ? cell(row) : '';

export const links = list({
  title: 'Links',
  path: 'links',
  hint: 'Device, cell or health',
  everyMs: EVERY_MS,
  key: row => row.device,
  tools: ({search}) => exportButton('links', ['device', 'cell', 'health', 'hops', 'loss_percent', 'path_loss_percent'], async () => ({
    rows: (await getWhole('links', {search, limit: MOST_ROWS})).rows.map(row => [
      ...[row.device, row.cell, row.health].map(asText), ...[row.hops, row.loss_percent, row.path_loss_percent].map(figure => row.hops > 0 ? figure : '')]),
  })),
  columns: () => [
    ['Device', row => link('points', row.device)],
    ['Cell', row => searchLink('cells', row.cell, row.cell)],
    ['Health', row => badge(row.health)],
    ['Hops', ifLearnt(row => count(row.hops)), 'number'],
    ['Lost on a hop', ifLearnt(row => `${row.loss_percent}%`), 'number'],
    ['Lost in all', ifLearnt(row => [tag('meter', {max: 100, high: 40, optimum: 0, value: row.path_loss_percent}),
      tag('span', {class: 'share'}, `${row.path_loss_percent}%`)]), 'number'],
  ],
  ifEmpty: 'No gateway has learnt a link yet.',
  about: 'Silent devices first, then the links that lose the most frames. A gateway learns a link from its traffic, so an idle device '
    + 'may not be listed. An export has the worst 1,000.',
});
