import {openAlarms} from './alarms.js';
import {get} from './api.js';
import {waitChart} from './chart.js';
import {badge, card, link, note, table, tag} from './dom.js';
import {count, duration} from './format.js';
import {missing} from './list.js';
import {drawTimeline} from './timeline.js';

/** Long enough to read, however fast the rules fire. */
const EXAMPLE_STAYS_MS = 5000;
const MOST_EXAMPLE_ROWS = 8;
let example = {txn: null, chosenMs: -Infinity};

const outOf = (some, all) => `${count(some)} of ${count(all)}`;
const tile = (label, value, isBad = false) =>
  tag('div', {class: isBad ? 'tile bad' : 'tile'}, tag('b', {}, value), label);

async function recentTimeline() {
  if (example.txn === null || performance.now() - example.chosenMs > EXAMPLE_STAYS_MS) {
    const {rows} = await get('timelines', {limit: 20, search: 'committed confirmed'});
    const row = rows.find(row => row.follows === null && row.part_count <= MOST_EXAMPLE_ROWS);
    example = {txn: row ? await get(`timelines/${encodeURIComponent(row.txn)}`) : null, chosenMs: performance.now()};
  }
  return example.txn;
}

function tiles(status, waits) {
  const led = status.buildings.filter(building => building.leader !== null);
  const sum = field => led.reduce((total, building) => total + building[field], 0);
  const part = (label, some, all) => tile(label, some === all && all > 999 ? `all ${count(all)}` : outOf(some, all), some < all);
  const alarms = openAlarms(status).length;
  return tag('div', {class: 'tiles'},
    part('coordinators up', status.coordinators.filter(node => node.up).length, status.coordinators.length),
    part('buildings led', led.length, status.buildings.length),
    part('devices joined', sum('joined'), sum('devices')),
    tile('open alarms', count(alarms), alarms > 0),
    tile('median wait', duration(waits.p50_ms)),
    tile('99th percentile', duration(waits.p99_ms)),
    tile(`aborted of ${count(waits.aborted + waits.committed)} in 5 min`, count(waits.aborted)));
}

const ifLed = cell => building => building.leader === null ? '' : cell(building);

export const health = {
  title: () => 'Health',
  async render(view) {
    const [status, waits, txn] = await Promise.all([view.status, get('waits'), recentTimeline().catch(() => null)]);
    return [
      tiles(status, waits),
      missing(waits),
      card('The wait', note('From a transaction\'s start at its leader until its commit is on disk and leaves for the '
        + 'devices. The report before and the last hop after are not in it.'),
        waitChart(waits.intervals)),
      txn && card(['A recent transaction: ', link('timeline', txn.txn)], drawTimeline(txn)),
      tag('div', {class: 'pair'},
        card('Buildings', table([
          ['Building', building => building.name],
          ['Leader', building => building.leader ?? [badge('leaderless'), tag('a', {href: '#alarms'}, 'why')]],
          ['Cells served', ifLed(building => outOf(building.cells_served, building.cells)), 'number'],
          ['Joined', ifLed(building => outOf(building.joined, building.devices)), 'number'],
          ['Pending', ifLed(building => count(building.pending_parts)), 'number'],
          ['Committed', ifLed(building => count(building.committed)), 'number'],
          ['Aborted', ifLed(building => count(building.aborted)), 'number'],
        ], status.buildings, 'No site has been applied.')),
        card('Coordinators', table([
          ['Name', node => node.name],
          ['State', node => [badge(node.up ? 'up' : 'down'), node.leaving && badge('leaving')]],
          ['Leads', node => outOf(node.leads, node.replicas), 'number'],
        ], status.coordinators, 'None is known yet.'))),
    ];
  },
};
