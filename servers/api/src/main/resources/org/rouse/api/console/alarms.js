import {post} from './api.js';
import {badge, card, note, table, tag} from './dom.js';
import {count} from './format.js';

const MOST_ROWS = 200;
const SINCE = new Intl.DateTimeFormat('en-GB', {dateStyle: 'medium', timeStyle: 'medium'});

/** Those that wait for a person come first. A cell that spans buildings is one alarm. */
export function openAlarms(status) {
  const alarms = new Map();
  for (const {name, leader, waiting_for: text, alarms: own} of status.buildings) {
    for (const alarm of leader === null ? [{kind: 'leaderless', subject: name, text, since: null, id: null}] : own) {
      alarms.set(alarm.id ? `${name}:${alarm.id}` : `${alarm.kind} ${alarm.subject}`, {...alarm, building: name});
    }
  }
  return [...alarms.values()].sort((one, other) => (one.id === null) - (other.id === null));
}

export const acknowledge = ({building, id}) => post('alarms/acknowledge', {building, id});

export const alarms = {
  title: () => 'Alarms',
  hint: 'Kind, subject or text',
  async render({status, search}) {
    const words = search.toLowerCase().split(/\s+/);
    const found = openAlarms(await status).filter(alarm =>
      words.every(word => `${alarm.kind} ${alarm.subject} ${alarm.text}`.toLowerCase().includes(word)));
    return [
      card(null,
        table([
          ['Kind', alarm => badge(alarm.kind)],
          ['Subject', alarm => alarm.subject],
          ['What is wrong', alarm => alarm.text],
          ['Since', alarm => alarm.since && SINCE.format(new Date(alarm.since))],
          ['', alarm => alarm.id && tag('button',
            {'data-action': 'acknowledge', 'data-building': alarm.building, 'data-id': alarm.id}, 'Acknowledge'), 'number'],
        ], found.slice(0, MOST_ROWS), search ? 'Nothing fits this search.' : 'No alarm is open.'),
        found.length > MOST_ROWS && tag('footer', {}, `${MOST_ROWS} of ${count(found.length)}. Search to find the others.`)),
      note('An alarm that a rule or client raised stays until an operator acknowledges it. The others clear by themselves.'),
    ];
  },
};
