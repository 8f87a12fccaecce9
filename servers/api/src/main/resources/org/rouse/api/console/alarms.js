import {get, post, Unanswered} from './api.js';
import {ask, REASON} from './dialog.js';
import {badge, card, link, note, tag} from './dom.js';
import {count, dateAndTime} from './format.js';
import {order} from './outcomes.js';
import {isWithin, mayOperate} from './person.js';
import {button} from './presses.js';
import {acknowledged} from './recalled.js';
import {steady, table} from './table.js';

const HOUR_MS = 3_600_000;
const SHELF_HOURS = [[1, '1 hour'], [4, '4 hours'], [8, '8 hours'], [12, '12 hours'], [24, '24 hours'], [72, '3 days'], [168, '7 days'], [744, '31 days']];
const TONES = new Map([['critical', 'worst'], ['high', 'bad'], ['medium', 'warn'], ['low', 'quiet']]);
const OF_A_DEVICE = ['limit', 'silent', 'fault', 'override', 'low-battery', 'battery', 'mismatch', 'out-of-service', 'overdue'];
const MOST_ROWS = 200;
const TO_LEAVE_THE_PAGE_MS = 5000;
const UNSEEN = 'none of its coordinators can be reached, so its buildings and their alarms cannot be seen from here';
/** The alarms that this tab is acknowledging, or just has. A restore can open one again under its id. */
const taken = new Set();
/** Those for which the cluster has said that it is done. */
const confirmed = new Set();

/** Each of these stands for all the alarms of a building or cell. */
const WIDE_KINDS = ['leaderless', 'out-of-reach', 'halted', 'paused', 'unserved', 'radio', 'unheard'];

const idOf = ({building, id}) => `${building}:${id}`;
const keyOf = alarm => alarm.id ? idOf(alarm)
  : `${alarm.kind === 'out-of-reach' ? '' : alarm.building} ${alarm.kind} ${alarm.subject} ${alarm.kind === 'waiting' ? alarm.text : ''}`;

const rank = alarm => [!WIDE_KINDS.includes(alarm.kind), Boolean(alarm.acknowledged),
  [...TONES.keys()].indexOf(alarm.severity), alarm.since ? -Date.parse(alarm.since) : Number.MIN_SAFE_INTEGER];

/** In the order of `rouse alarms`. */
const mostUrgentFirst = found => found.map(alarm => [rank(alarm), alarm])
  .sort(([one], [other]) => one.map((part, index) => part - other[index]).find(Boolean) ?? 0).map(([, alarm]) => alarm);

/** The zone or device that an alarm is about. A rule's or a limit's name has it after a colon. */
const placeOf = ({subject, building}) =>
  [subject, subject.slice(subject.indexOf(':') + 1)].find(name => isWithin(name, building)) ?? building;

/** Those that are not shelved. A cell that spans buildings has one in each. */
export function openAlarms(status) {
  const alarms = new Map();
  for (const {name, leader, site, out_of_reach: isFar, waiting_for: text, alarms: own} of status.buildings) {
    const cause = isFar ? {kind: 'out-of-reach', subject: site ?? 'data-centres', text: UNSEEN} : {kind: 'leaderless', subject: name, text};
    const leaderless = {...cause, severity: 'critical', since: null, id: null, count: 1};
    for (const alarm of leader === null ? [leaderless] : own) {
      const placed = {...alarm, building: name};
      alarms.set(keyOf(placed), alarms.get(keyOf(placed)) ?? placed);
    }
  }
  return [...alarms.values()].filter(alarm => !alarm.shelved);
}

/** An acknowledgement has no key. A leader of 0.4.1 ignores its stamp, so before it is sent again, this looks for a raising that nobody has seen. */
async function requireUnchanged(alarm) {
  const {alarms: open} = (await get('status')).buildings.find(({name, leader}) => name === alarm.building && leader !== null) ?? {};
  if (!open) {
    throw new Unanswered();
  }
  if (open.some(now => now.id === alarm.id && !now.acknowledged && now.count !== alarm.count)) {
    throw new Error('the alarm has been raised again meanwhile. Look at it, and acknowledge it anew.');
  }
}

async function acknowledge(alarm) {
  const [key, {building, id}] = [idOf(alarm), alarm];
  let tries = 0;
  if (!taken.has(key)) {
    taken.add(key);
    confirmed.delete(key);
    await order({title: `Acknowledge ${alarm.subject}`}, async () => {
      if (tries++ > 0) {
        await requireUnchanged(alarm);
      }
      const answer = await post('alarms/acknowledge', {building, id, shown: alarm.stamp});
      confirmed.add(key);
      return answer;
    });
    setTimeout(() => taken.delete(key), confirmed.has(key) ? TO_LEAVE_THE_PAGE_MS : 0);
  }
}

/** Only an alarm that is not shelved has this button, so the order names no shelving. */
const shelve = ({building, id, subject, stamp}) => ask({
  title: `Shelve ${subject}`,
  about: 'This alarm calls nobody until the time is up, even if it closes and opens again.',
  fields: [{name: 'hours', label: 'For', options: SHELF_HOURS, value: '8'}, REASON],
  verb: 'Shelve',
  submit: ({hours, why}, reopen) => order({title: `Shelve ${subject} for ${hours} h`, reopen},
    (isWanted, orderKey) => post('alarms/shelve', {building, id, for_ms: hours * HOUR_MS, why, shown: stamp && ''}, orderKey)),
});

const unshelve = ({building, id, subject, stamp}) => order({title: `Unshelve ${subject}`},
  (isWanted, orderKey) => post('alarms/unshelve', {building, id, shown: stamp}, orderKey));

/** An alarm whose subject has no zone belongs to the zones that its text names. */
function mayAcknowledge(alarm) {
  const named = alarm.text.split(/[^\p{L}\p{M}\p{Nd}_./-]/u).map(word => word.replace(/[./]+$/, '')).filter(word => word.startsWith(`${alarm.building}/`));
  return mayOperate(placeOf(alarm))
    || (placeOf(alarm) === alarm.building && named.length > 0 && named.every(mayOperate) && !alarm.text.includes('(out of scope)'));
}

const alarmButton = (label, alarm, press, isAllowed = mayOperate(placeOf(alarm))) => alarm.id && isAllowed
  && button(label, alarm.subject, () => press(alarm), {'data-building': alarm.building, 'data-id': alarm.id, ...press !== shelve && {'data-stamp': alarm.stamp ?? ''}});
const spent = label => tag('button', {'aria-disabled': true}, label);

/** They stay buttons when their alarm has gone, so that the focus stays too and the row keeps its height. */
function buttons(alarm, {buildings}) {
  if (alarm.gone) {
    const home = buildings.find(({name}) => name === alarm.building);
    const fate = confirmed.has(idOf(alarm)) ? 'Acknowledged' : home?.leader === null ? 'Unknown'
      : home?.alarms.some(({id, shelved}) => id === alarm.id && shelved) ? 'Shelved' : 'Gone';
    return alarm.id ? spent(fate) : fate;
  }
  return [alarm.acknowledged ? spent('Acknowledged') : alarmButton('Acknowledge', alarm, acknowledge, mayAcknowledge(alarm)), alarmButton('Shelve', alarm, shelve)];
}

function shelf(cluster, fits) {
  const rows = cluster.buildings.flatMap(({name, alarms: open, shelvings = []}) => shelvings.map(one =>
    ({...one, building: name, text: open.filter(alarm => alarm.shelved?.id === one.id).map(({text}) => text).join('; ') || 'not open now'})))
    .filter(one => fits(`${one.kind} ${one.subject} ${one.text}`));
  return rows.length > 0 && card('Shelved', table([
    ['Subject', one => [badge(one.kind), ' ', one.subject]],
    ['What is wrong', one => one.text, 'wide'],
    ['By', one => one.by],
    ['Until', one => dateAndTime(one.until)],
    ['Reason', one => one.why],
    ['', one => alarmButton('Unshelve', one, unshelve), 'buttons'],
  ], rows.slice(0, MOST_ROWS), '', 'shelf'), leftOut(rows));
}

const leftOut = rows => rows.length > MOST_ROWS && tag('footer', {}, `${MOST_ROWS} of ${count(rows.length)}. Search to find the others.`);

const story = alarm => [
  alarm.text,
  alarm.latest_text && note(`Latest: ${alarm.latest_text}`),
  alarm.active === false && note('It has returned to normal.'),
  alarm.escalated_to && note(`Escalated to ${alarm.escalated_to}.`),
  alarm.unconfirmed && note('Unconfirmed: its cause cannot be seen now.'),
  alarm.acknowledged && note(`Acknowledged by ${alarm.acknowledged_by}, ${dateAndTime(alarm.acknowledged_at)}. Its cause lasts.`),
];

export const alarms = {
  title: () => 'Alarms',
  hint: 'Kind, subject or text',
  async render({status, search, memory}) {
    const words = search.toLowerCase().split(/\s+/);
    const fits = text => words.every(word => text.toLowerCase().includes(word));
    const cluster = await status;
    const found = openAlarms(cluster).filter(alarm => fits(`${alarm.kind} ${alarm.subject} ${alarm.text}`));
    return [
      card(null,
        table([
          ['Severity', alarm => [badge(alarm.severity, TONES.get(alarm.severity)), note(alarm.kind)], 'kind'],
          ['Subject', alarm => OF_A_DEVICE.includes(alarm.kind) ? link('points', placeOf(alarm), alarm.subject) : alarm.subject, 'subject'],
          ['What is wrong', story],
          ['Since', alarm => dateAndTime(alarm.since), 'since'],
          ['Times', alarm => alarm.id && !alarm.clears_itself && count(alarm.count), 'number times'],
          ['', alarm => buttons(alarm, cluster), 'buttons'],
        ], steady(memory, mostUrgentFirst(found).slice(0, MOST_ROWS), keyOf), search ? 'Nothing fits this search.' : 'No alarm is open.', 'steady alarms'),
        leftOut(found)),
      note('Those of a whole building or cell come first, then those that nobody has acknowledged, the worst and newest first. '
        + 'An alarm stays open while its cause lasts, even when acknowledged. One with a count of times also waits for an operator; the others clear by themselves.'),
      shelf(cluster, fits),
      acknowledged(memory, fits),
    ];
  },
};
