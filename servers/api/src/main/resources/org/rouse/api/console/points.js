// The tree of buildings, floors and rooms, beside a row for each point of the chosen one.

import {get} from './api.js';
import {overrideButton, releaseButton} from './commands.js';
import {badge, card, link, note, searchLink, tag} from './dom.js';
import {between, count, duration, plain} from './format.js';
import {missing, nothingListed, pager} from './list.js';
import {isWithin} from './person.js';
import {settingColumns} from './settings.js';
import {steady, table} from './table.js';
import {trendChart} from './trend.js';

const ROWS = 25;
const SETTINGS = 10;
const BRANCHES = 1000;
const BRANCHES_STAY_MS = 3000;
/** A search of all buildings is a pass over every point. */
const WHOLE_SITE_EVERY_MS = 5000;
const LAST_HOUR = {lastMs: 3_600_000};

const lastPart = name => name.slice(name.lastIndexOf('/') + 1);
const pathTo = name => name ? name.split('/').map((part, index, parts) => parts.slice(0, index + 1).join('/')) : [];

export const crumbs = name => tag('nav', {class: 'crumbs', 'aria-label': 'Path'},
  tag('a', {href: '#points'}, 'All buildings'), pathTo(name).map(zone => [' / ', link('points', zone, lastPart(zone))]));

/** Why nobody vouches for a value that was not read from wired equipment, if that is so. */
export function doubt({role, pending, observed, ended_hold: endedHold = null, unit}) {
  if (role === 'actuator' && pending > 0) {
    return 'commanded, not confirmed';
  }
  return endedHold !== null ? `expected after a hold at ${plain(endedHold, unit)}, not confirmed` : !observed && 'last known';
}

/** Wired equipment is shown as it was read. A value that nobody vouches for is marked. */
export function reading(row) {
  const {value, standing, last_read: lastRead = null, unit, role} = row;
  if (lastRead !== null) {
    const differs = value !== null && plain(lastRead) !== plain(value);
    return [plain(lastRead, unit), note('last known', differs && `, but commanded ${plain(value, unit)}`)];
  }
  if (standing !== null && plain(standing) !== plain(value)) {
    return [tag('b', {}, plain(standing, unit)), value !== null && note(`but commanded ${plain(value, unit)}`)];
  }
  if (value === null) {
    return tag('span', {class: 'note'}, {sensor: 'no reading', actuator: 'no command'}[role] ?? role);
  }
  return standing === null && doubt(row) ? [plain(value, unit), note(doubt(row))] : tag('b', {}, plain(value, unit));
}

export const age = ({as_of_us: asOfUs}, nowUs) =>
  asOfUs === null ? '–' : nowUs - asOfUs < 1e6 ? 'now' : duration(Math.round((nowUs - asOfUs) / 1e6) * 1000);

export const condition = row => [badge(row.health), row.role === 'actuator' && row.pending > 0 && badge('pending')];

const holder = ({holds: [hold, ...below]}, nowUs) => hold && [hold.owner ?? 'no owner', ' ', note(
  hold.priority, hold.until_us > nowUs && `, ${between(nowUs, hold.until_us)} left`, below.length > 0 && `, over ${below.length} more`)];

/** The top of the tree comes from the status, which the console has anyway, so only the open building is asked. */
const buildings = status => status.buildings.map(({name, leader, devices, health, out_of_reach: isFar}) =>
  leader === null ? {name, trouble: isFar ? 'out-of-reach' : 'leaderless'} : {name, not_ok: devices - health.ok});

async function branches(zone, memory) {
  if (!(performance.now() < memory.branchesUntilMs)) {
    const open = pathTo(zone);
    memory.branches = new Map(await Promise.all(open.map(async under => [under, await get('zones', {under, limit: BRANCHES})])));
    memory.branchesUntilMs = performance.now() + BRANCHES_STAY_MS;
  }
  return memory.branches;
}

function tree({rows, more, total}, opened, zone) {
  return rows.length > 0 && tag('ul', {}, rows.map(row => tag('li', {class: isWithin(zone, row.name) ? 'open' : ''},
    tag('a', {href: `#points/${encodeURIComponent(row.name)}`, 'aria-current': row.name === zone, class: row.is_device ? 'leaf' : ''},
      tag('span', {}, lastPart(row.name)),
      row.trouble && badge(row.trouble, 'bad'),
      row.not_ok > 0 && tag('span', {class: 'badge bad'}, `${count(row.not_ok)} not ok`),
      row.held > 0 && tag('span', {class: 'badge warn'}, `${count(row.held)} held`)),
    opened.has(row.name) && tree(opened.get(row.name), opened, zone))),
  more && tag('li', {class: 'note'}, `Search to find the other ${count(total - rows.length)}.`));
}

function pointsCard(view, answer) {
  const {name: zone, search, memory} = view;
  const nameOf = row => `${row.device}.${row.point}`;
  const shortName = row => row.device === zone ? row.point : nameOf(row).slice(zone ? zone.length + 1 : 0);
  const last = answer.rows.at(-1);
  return card(null,
    table([
      ['Point', row => tag('a', {href: `#point/${encodeURIComponent(row.device)}?${new URLSearchParams({point: row.point})}`}, shortName(row))],
      ['Value', row => row.gone ? 'no longer listed' : reading(row), 'value'],
      ['Age', row => age(row, answer.now_us), 'age'],
      ['Health', row => !row.gone && condition(row), 'health'],
      ['Held by', row => !row.gone && holder(row, answer.now_us), 'holder'],
      ['Last hour', row => row.role !== 'slot' && (row.type !== 'string' || row.role === 'event') && trendChart(row, LAST_HOUR, answer.now_us, 'small'), 'spark'],
      ['', row => !row.gone && [overrideButton(row), row.holds.slice(0, 1).map(releaseButton)], 'buttons'],
    ], steady(memory, answer.rows, nameOf), nothingListed(answer, search ? 'Nothing fits this search.' : 'There is no point here.'), 'steady points'),
    answer.total > 0 && tag('footer', {},
      tag('span', {id: 'total'}, `${count(answer.rows.length)} of ${count(answer.total)}`),
      pager(view, answer.more && JSON.stringify({after: last.device, after_point: last.point}))));
}

export const points = {
  title: zone => zone || 'Points',
  hint: 'Name, role or health',
  everyMs: ({name, search}) => !name && search ? WHOLE_SITE_EVERY_MS : 0,
  async render(view) {
    const {name: zone, search, cursors, memory} = view;
    const [status, opened, answer, settings] = await Promise.all([
      view.status,
      branches(zone, memory),
      (zone || search) && get('points', {under: zone, search, limit: ROWS, ...JSON.parse(cursors.at(-1) ?? '{}')}),
      zone && get('settings', {under: zone, search, limit: SETTINGS}),
    ]);
    return [
      crumbs(zone),
      tag('div', {class: 'browser'},
        tag('nav', {class: 'tree', 'aria-label': 'Buildings, floors and rooms'}, tree({rows: buildings(status)}, opened, zone)),
        tag('div', {class: 'stack'},
          answer ? pointsCard(view, answer) : card(null, tag('p', {class: 'empty'}, 'Choose a building, or search them all.')),
          settings?.total > 0 && card('Setpoints and schedules', table(settingColumns, settings.rows, '', 'settings'),
            settings.more && tag('footer', {}, searchLink('settings', `${zone}/`, `All ${count(settings.total)}`))))),
      answer && missing(answer),
      note('This is what the log knows, and looking wakes no device. A sensor\'s age is that of its device\'s newest report, '
        + 'and an output\'s is the time since its device was heard. Grey in a chart is time that was not observed.'),
    ];
  },
};
