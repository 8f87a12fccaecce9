import {openAlarms} from './alarms.js';
import {get} from './api.js';
import {waitChart} from './chart.js';
import {consoleLink} from './coordinators.js';
import {badge, card, link, note, searchLink, tag} from './dom.js';
import {count, duration} from './format.js';
import {forgotten, missing, nothingListed} from './list.js';
import {cellColumns} from './lists.js';
import {maySee, noCells} from './person.js';
import {steady, table} from './table.js';
import {drawTimeline} from './timeline.js';

/** Long enough to read, however fast the rules fire. */
const EXAMPLE_STAYS_MS = 5000;
const MOST_EXAMPLE_ROWS = 8;
const BUSIEST_CELLS = 6;
const UNKNOWN = 'unknown';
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

/** Whether no building has answered, so that a zero would be no count of anything. */
const isBlind = ({buildings, cut_off: isCutOff}, {missing}) =>
  buildings.length > 0 ? buildings.every(({name, leader}) => leader === null || missing.includes(name)) : isCutOff;

/** Waits are counted for whole buildings. */
const seesNoWaits = ({buildings}) => buildings.length > 0 && !buildings.some(({name}) => maySee(name));

function tiles(status, waits) {
  const led = status.buildings.filter(building => building.leader !== null);
  const sum = field => led.reduce((total, building) => total + building[field], 0);
  const part = (label, some, all) => tile(label, outOf(some, all), some < all);
  const allLed = led.length === status.buildings.length;
  const ok = led.reduce((total, building) => total + building.health.ok, 0);
  const alarms = openAlarms(status).length;
  const span = waits.new_leaders.length === 0 ? 'in 5 min' : 'since leaders took over';
  const where = waits.missing.length > 0 ? ' where there is a leader'
    : status.buildings.every(({name}) => maySee(name)) ? '' : ' in your whole buildings';
  return tag('div', {class: 'tiles'},
    part('coordinators up', status.coordinators.filter(node => node.up).length, status.coordinators.length),
    tile('failures to spare', count(status.failures_to_spare), status.failures_to_spare === 0),
    part('buildings led', led.length, status.buildings.length),
    isBlind(status, waits) ? tile('devices ok', UNKNOWN, true)
      : tile(allLed ? `of ${count(sum('devices'))} devices ok` : 'devices ok where there is a leader', count(ok),
        !allLed || ok < sum('devices')),
    tile('open alarms', count(alarms), alarms > 0),
    tile('median wait', duration(waits.p50_ms)),
    tile('99th percentile', duration(waits.p99_ms)),
    seesNoWaits(status) ? tile('waits and aborts', 'not yours to see')
      : isBlind(status, waits) ? tile('aborted', UNKNOWN, true)
      : tile(`aborted of ${count(waits.aborted + waits.committed)} ${span}${where}`, count(waits.aborted)));
}

const shortOf = (some, all) => some < all ? tag('span', {class: 'short'}, outOf(some, all)) : `all ${count(all)}`;

const unwell = ({name, health}) => Object.entries(health).filter(([state, devices]) => state !== 'ok' && devices > 0)
  .map(([state, devices]) => [searchLink('devices', `${name}/ ${state}`, [`${count(devices)} `, badge(state)]), ' ']);

const ifLed = cell => building => building.leader === null ? '' : cell(building);

export const health = {
  title: () => 'Health',
  async render(view) {
    const [status, waits, cells, txn] = await Promise.all(
      [view.status, get('waits'), get('cells', {limit: BUSIEST_CELLS}), recentTimeline().catch(() => null)]);
    return [
      tiles(status, waits),
      card('The wait', note('From the sample that set a rule off until its last device acted, with any aborted attempts '
        + 'between. A firing counts once all its devices have confirmed, which may take some seconds.'),
        seesNoWaits(status) ? note('Seeing the waits takes a role on a whole building.')
          : isBlind(status, waits) ? note('No building has answered, so the waits are unknown.') : waitChart(waits.intervals), forgotten(waits)),
      tag('div', {class: 'pair'},
        card('Buildings', table([
          ['Building', building => building.name],
          ['Leader', building => building.leader ?? [badge(building.out_of_reach ? 'out-of-reach' : 'leaderless', 'bad'), tag('a', {href: '#alarms'}, 'why')], 'name'],
          ['Cells served', ifLed(building => shortOf(building.cells_served, building.cells)), 'number'],
          ['Devices ok', ifLed(building => shortOf(building.health.ok, building.devices)), 'number'],
          ['The others', ifLed(unwell), 'others'],
          ['Pending', ifLed(building => count(building.pending_parts)), 'number'],
          ['Committed', ifLed(building => count(building.committed)), 'number'],
          ['Aborted', ifLed(building => count(building.aborted)), 'number'],
        ], status.buildings, status.cut_off ? 'This coordinator knows of no site.' : 'No site has been applied.')),
        tag('div', {class: 'stack'},
          card(tag('a', {href: '#cells'}, 'Busiest cells'),
            table(cellColumns, steady(view.memory, cells.rows, cell => cell.name), nothingListed(cells, noCells()), 'steady')),
          card('Coordinators', table([
            ['Name', node => node.name === status.node ? node.name : consoleLink(node.name, node.url)],
            ['State', node => [badge(node.up ? 'up' : 'down'), node.slow_disk && badge('disk-slow'), node.leaving && badge('leaving')]],
            ['Leads', node => outOf(node.leads, node.replicas), 'number'],
            ['Safe to restart', node => node.safe_to_restart ? 'yes' : tag('span', {class: 'short'}, 'no')],
          ], status.coordinators, 'None is known yet.')),
          status.sites?.length > 1 && card('Sites', table([
            ['Site', site => site.name ?? 'the data centres'],
            ['Failures to spare', ({failures_to_spare: spare}) => spare === null ? badge('out-of-reach', 'bad')
              : spare === 0 ? tag('span', {class: 'short'}, '0') : count(spare), 'number'],
          ], status.sites, '')))),
      txn && card(['A recent transaction: ', link('timeline', txn.txn)], drawTimeline(txn)),
      missing(waits),
    ];
  },
};
