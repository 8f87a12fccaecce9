import {post} from './api.js';
import {badge, card, note, tag} from './dom.js';
import {count, dateAndTime} from './format.js';
import {acknowledged} from './recalled.js';
import {steady, table} from './table.js';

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
const keyOf = alarm => alarm.id && !alarm.clears_itself ? idOf(alarm)
  : `${alarm.kind} ${alarm.subject} ${alarm.kind === 'waiting' ? alarm.text : ''}`;

const byUrgency = (one, other) => WIDE_KINDS.includes(other.kind) - WIDE_KINDS.includes(one.kind)
  || Boolean(one.acknowledged) - Boolean(other.acknowledged);
const byAge = (one, other) => (Date.parse(one.since) || 0) - (Date.parse(other.since) || 0);

/** The most urgent and newest that fit. A new one goes below those of its urgency, so that it moves few buttons. */
const onThePage = found => [...found].sort((one, other) => byUrgency(one, other) || byAge(other, one)).slice(0, MOST_ROWS)
  .sort((one, other) => byUrgency(one, other) || byAge(one, other));

/** A cell that spans buildings is one alarm. */
export function openAlarms(status) {
  const alarms = new Map();
  for (const {name, leader, site, out_of_reach: isFar, waiting_for: text, alarms: own} of status.buildings) {
    const cause = isFar ? {kind: 'out-of-reach', subject: site ?? 'data-centres', text: UNSEEN} : {kind: 'leaderless', subject: name, text};
    const leaderless = {...cause, since: null, id: null, count: 1};
    for (const alarm of leader === null ? [leaderless] : own) {
      const placed = {...alarm, building: name};
      const known = alarms.get(keyOf(placed));
      alarms.set(keyOf(placed), !known || (alarm.acknowledged && !known.acknowledged) ? placed : known);
    }
  }
  return [...alarms.values()];
}

export async function acknowledge({building, id}) {
  const key = idOf({building, id});
  if (!taken.has(key)) {
    taken.add(key);
    confirmed.delete(key);
    await post('alarms/acknowledge', {building, id}).catch(failure => {
      taken.delete(key);
      throw failure;
    });
    confirmed.add(key);
    setTimeout(() => taken.delete(key), TO_LEAVE_THE_PAGE_MS);
  }
}

/** It stays a button when its alarm has gone, so that the focus stays too and the row keeps its height. */
function button(alarm, {buildings}) {
  if (alarm.gone) {
    const unheard = buildings.some(({name, leader}) => name === alarm.building && leader === null);
    const fate = confirmed.has(idOf(alarm)) ? 'Acknowledged' : unheard ? 'Unknown' : 'Gone';
    return alarm.id ? tag('button', {'aria-disabled': true}, fate) : fate;
  }
  if (alarm.acknowledged) {
    return tag('button', {'aria-disabled': true}, 'Acknowledged');
  }
  return alarm.id
    && tag('button', {'data-action': 'acknowledge', 'data-building': alarm.building, 'data-id': alarm.id}, 'Acknowledge');
}

const story = alarm => [
  alarm.text,
  alarm.latest_text && note(`Latest: ${alarm.latest_text}`),
  alarm.shelved && note(`Shelved by ${alarm.shelved.by} until ${dateAndTime(alarm.shelved.until)}: ${alarm.shelved.why}`),
  alarm.unconfirmed && note('Unconfirmed since a change of leader.'),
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
          ['Kind', alarm => badge(alarm.kind), 'kind'],
          ['Subject', alarm => alarm.subject, 'subject'],
          ['What is wrong', story],
          ['Since', alarm => dateAndTime(alarm.since), 'since'],
          ['Times', alarm => alarm.id && !alarm.clears_itself && count(alarm.count), 'number times'],
          ['', alarm => button(alarm, cluster), 'number action'],
        ], steady(memory, onThePage(found), keyOf), search ? 'Nothing fits this search.' : 'No alarm is open.', 'steady alarms'),
        found.length > MOST_ROWS && tag('footer', {}, `${MOST_ROWS} of ${count(found.length)}. Search to find the older ones.`)),
      note('An alarm stays open while its cause lasts, even when acknowledged. One with a count of times also waits for an operator; the others clear by themselves.'),
      acknowledged(memory, fits),
    ];
  },
};
