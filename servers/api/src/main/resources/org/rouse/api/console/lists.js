import {releaseButton, resetButton, serviceButton} from './commands.js';
import {badge, link, note, searchLink, tag} from './dom.js';
import {ago, between, clock, count, dateAndTime, percent, tuple} from './format.js';
import {list} from './list.js';
import {noCells} from './person.js';
import {doubt} from './points.js';
import {pastDecisions} from './recalled.js';
import {cause} from './timeline.js';

const UNLISTED = 'no longer listed';

export const transactions = list({
  title: 'Transactions',
  path: 'timelines',
  hint: 'Device, zone, id, rule, key or outcome',
  key: row => row.txn,
  more: async (memory, search, status) =>
    search.includes('/') && pastDecisions(memory, search, await status),
  columns: () => [
    ['Transaction', row => link('timeline', row.txn)],
    ['Begun', row => clock(row.begun_us)],
    ['Rule or key', cause],
    ['Outcome', row => [badge(row.outcome ?? 'undecided'), ' ', row.reason]],
    ['Parts at home', row => row.part_count, 'number'],
    ['Decided after', row => between(row.begun_us, row.decided_us), 'number'],
    ['Confirmed after', row => between(row.begun_us, row.done_us), 'number'],
  ],
  ifEmpty: 'No transaction has called a device under the present leaders.',
  about: 'The latest transactions that called a device, once they are decided or a second old. '
    + 'Choose one for its timeline, which also has the confirmations of devices in other buildings.',
});

export const locks = list({
  title: 'Locked and pending',
  path: 'locks',
  hint: 'Bag, transaction or state',
  key: row => `${row.bag} ${row.txn}`,
  columns: nowUs => [
    ['Bag', row => link('why', row.bag)],
    ['State', row => row.gone ? UNLISTED : badge(row.state)],
    ['Transaction', row => link('why', row.txn)],
    ['For', row => between(Math.min(row.since_us, nowUs), nowUs), 'number'],
  ],
  ifEmpty: 'Nothing is locked or pending at this moment.',
  about: 'Oldest first. Undecided: bound (held at the leader only), asked (the device has yet to vote), locked (it said '
    + 'ok). Committed: pending or overdue (the device has yet to acknowledge), waiting (it comes after “then”), left-out (it says “if able”, and is owed).',
});

export const rules = list({
  title: 'Rules',
  path: 'rules',
  hint: 'Name, priority or state',
  byName: true,
  columns: nowUs => [
    ['Rule', row => link('why', row.name)],
    ['Building', row => row.building],
    ['Priority', row => row.priority],
    ['State', row => badge(row.state)],
    ['Committed', row => count(row.committed), 'number'],
    ['Aborted', row => count(row.aborted), 'number'],
    ['Last decided', row => ago(row.decided_us, nowUs), 'number'],
  ],
  ifEmpty: 'The site has no rules.',
  about: 'Choose a rule to see why it has or has not fired. The counts start again when a building changes its leader.',
});

const owner = hold => hold.owner ?? 'no owner';

/** Wired equipment is shown as it was read, and beside that its command if the two differ. A value that nobody vouches for is marked. */
function stands(device, base) {
  const [output, read, ended] = [device.outputs, device.standing, device.ended_holds].map(all => all?.find(([point]) => point === base[0]));
  const commanded = tuple(output ?? base);
  if (read) {
    return tuple(read) === commanded ? commanded : `${tuple(read)} but commanded ${commanded}`;
  }
  const observed = !device.unobserved?.includes(base[0]);
  const mark = doubt({role: output && 'actuator', pending: device.pending, observed, ended_hold: ended?.[1]});
  return mark ? `${commanded} [${mark}]` : commanded;
}

export const devices = list({
  title: 'Devices',
  path: 'devices',
  hint: 'Name, cell or health',
  byName: true,
  columns: nowUs => [
    ['Device', row => link('why', row.name)],
    ['Cell', row => searchLink('cells', row.cell, row.cell)],
    ['Health', row => [badge(row.health), row.locks > 0 && badge('locked'), row.pending > 0 && badge('pending'),
      row.out_of_service && note(`${row.out_of_service} (until ${dateAndTime(row.out_of_service_until_us / 1000)})`)]],
    ['Values', row => row.tuples.map(base => stands(row, base)).join(' '), 'code'],
    ['Held by', row => row.holds.filter(hold => hold.in_force).map(hold => [searchLink('holds', row.name, owner(hold)), ' '])],
    ['Last report', row => ago(row.sampled_us, nowUs), 'number'],
    ['', serviceButton, 'buttons'],
  ],
  ifEmpty: 'The site has no devices.',
  about: 'This is what the log knows. An output that is held shows its hold, not its base value. Looking wakes no device.',
});

export const holdColumns = nowUs => [
  ['Device', row => link('points', row.device)],
  ['Held at', row => tuple([row.point, row.value]), 'code'],
  ['Owner', owner],
  ['Priority', row => row.priority],
  ['State', row => row.gone ? UNLISTED : row.pending ? 'not confirmed' : row.in_force ? 'in force' : 'below another'],
  ['Began', row => ago(row.since_us, nowUs), 'number'],
  ['Ends', row => row.until_us === null ? 'when released' : row.until_us > nowUs ? `in ${between(nowUs, row.until_us)}` : 'overdue', 'number'],
  ['', row => !row.gone && releaseButton(row), 'buttons'],
];

export const holds = list({
  title: 'Holds',
  path: 'holds',
  hint: 'Device, point, priority or owner',
  key: row => [row.device, row.point, row.priority, row.owner].join(' '),
  columns: holdColumns,
  ifEmpty: 'Nothing is held.',
  about: 'An output stands at the newest of its most urgent holds. A hold lasts until it is released or its time is up.',
});

export const latches = list({
  title: 'Latches',
  path: 'latches',
  hint: 'Device, point, commit or rule',
  key: row => [row.device, row.point, row.txn].join(' '),
  columns: () => [
    ['Device', row => link('why', row.device)],
    ['Latched at', row => tuple([row.point, row.value]), 'code'],
    ['By', row => row.rule ?? 'a client'],
    ['Commit', row => link('why', row.txn)],
    ['State', row => row.gone ? UNLISTED : row.owed ? 'waits after then' : 'latched'],
    ['', row => !row.gone && resetButton(row), 'buttons'],
  ],
  ifEmpty: 'Nothing is latched.',
  about: 'A safety put latches its output. Nothing of a lower priority gives that another value until it names each latch.',
});

export const cellColumns = [
  ['Cell', cell => searchLink('devices', cell.name, cell.name)],
  ['Served by', cell => cell.gateway === null ? badge('unserved')
    : cell.gateway !== cell.name ? [badge('backup'), cell.gateway]
    : ['its gateway', cell.spare === false && [' ', badge('no-backup')]]],
  ['Devices', cell => count(cell.devices), 'number'],
  ['Channel use', cell => cell.gateway !== null
    && [tag('meter', {high: 0.6, optimum: 0, value: cell.channel_use}), tag('span', {class: 'share'}, percent(cell.channel_use))], 'number'],
];

export const cells = list({
  title: 'Cells',
  path: 'cells',
  hint: 'Cell or gateway',
  columns: () => cellColumns,
  ifEmpty: noCells,
  about: 'Those without a gateway first, then the busiest. Channel use is the share of the last ten seconds or so for '
    + 'which the gateway reckons that the cell\'s data channel was busy. Above 60%, firings queue behind each other.',
});
