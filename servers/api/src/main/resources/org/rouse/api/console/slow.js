// The rules and rooms that wait longest.

import {link, searchLink, tag} from './dom.js';
import {count, duration, percent} from './format.js';
import {list} from './list.js';

const EVERY_MS = 10_000;
const GROUPS = new Map([['rule', 'Rule'], ['room', 'Room'], ['template', 'Template']]);

const by = ({params}) => GROUPS.has(params.get('by')) ? params.get('by') : 'rule';
const ifBlamed = show => row => row.device ? show(row) : '';

export const slow = list({
  title: 'Slow',
  path: 'slow',
  hint: 'Rule, room, device or cell',
  everyMs: EVERY_MS,
  query: view => ({by: by(view)}),
  key: row => `${row.building} ${row.name}`,
  tools: view => tag('span', {class: 'choices'},
    [...GROUPS].map(([group, label]) => tag('a', {href: view.address({by: group}), 'aria-current': group === by(view)}, `By ${label.toLowerCase()}`))),
  columns: () => [
    ['Name', row => searchLink('rules', row.name, row.name)],
    ['Building', row => row.building],
    ['Firings', row => count(row.firings), 'number'],
    ['Mean wait', row => duration(row.mean_ms), 'number'],
    ['Worst', row => duration(row.worst_ms), 'number'],
    ['Slowest device', ifBlamed(row => [link('points', row.device), tag('span', {class: 'share'}, ` ${percent(row.device_share)}`)])],
    ['Its link', ifBlamed(row => row.hops > 0 ? `${row.hops} ${row.hops === 1 ? 'hop' : 'hops'}, ${row.loss_percent}% lost on each` : '')],
    ['Its cell', row => row.cell ? [searchLink('cells', row.cell, row.cell), `: ${percent(row.channel_use)} busy, adds ${row.gateway_delay_ms} ms`] : ''],
  ],
  ifEmpty: 'No rule has fired in the last day or two.',
  about: 'The longest mean waits of the last day or two, up to the last stage. The slowest device is the one that took longest to vote and to act, '
    + 'with its share of the wait. Its link and its cell are as they are now.',
});
