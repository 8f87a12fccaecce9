import {post} from './api.js';
import {badge, card, note, tag} from './dom.js';
import {count, dateAndTime} from './format.js';
import {acknowledged} from './recalled.js';
import {steady, table} from './table.js';

const MOST_ROWS = 200;
const TO_LEAVE_THE_PAGE_MS = 5000;
/** The alarms that this tab is acknowledging, or just has. A restore can open one again under its id. */
const taken = new Set();
/** Those for which the cluster has said that it is done. */
const confirmed = new Set();

const keyOf = ({building, id, kind, subject}) => id ? `${building}:${id}` : `${kind} ${subject}`;

/** Those that wait for a person come first. A cell that spans buildings is one alarm. */
export function openAlarms(status) {
  const alarms = new Map();
  for (const {name, leader, waiting_for: text, alarms: own} of status.buildings) {
    const leaderless = {kind: 'leaderless', subject: name, text, since: null, id: null, count: 1};
    for (const alarm of leader === null ? [leaderless] : own) {
      const placed = {...alarm, building: name};
      alarms.set(keyOf(placed), placed);
    }
  }
  return [...alarms.values()].sort((one, other) => (one.id === null) - (other.id === null));
}

export async function acknowledge({building, id}) {
  const key = keyOf({building, id});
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
    const fate = confirmed.has(keyOf(alarm)) ? 'Acknowledged' : unheard ? 'Unknown' : 'Gone';
    return alarm.id ? tag('button', {'aria-disabled': true}, fate) : fate;
  }
  return alarm.id
    && tag('button', {'data-action': 'acknowledge', 'data-building': alarm.building, 'data-id': alarm.id}, 'Acknowledge');
}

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
          ['What is wrong', alarm => alarm.text],
          ['Since', alarm => dateAndTime(alarm.since), 'since'],
          ['Times', alarm => alarm.id && count(alarm.count), 'number times'],
          ['', alarm => button(alarm, cluster), 'number action'],
        ], steady(memory, found.slice(0, MOST_ROWS), keyOf), search ? 'Nothing fits this search.' : 'No alarm is open.', 'steady alarms'),
        found.length > MOST_ROWS && tag('footer', {}, `${MOST_ROWS} of ${count(found.length)}. Search to find the others.`)),
      note('An alarm with a button stays until an operator acknowledges it. The others clear by themselves.'),
      acknowledged(memory, fits),
    ];
  },
};
