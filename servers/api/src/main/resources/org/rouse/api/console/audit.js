import {get} from './api.js';
import {badge, card, note, tag} from './dom.js';
import {dateAndTime, localTime, opText, verdict} from './format.js';
import {pager} from './list.js';
import {asText, exportButton, getWhole} from './sheets.js';
import {bounds, spanOf, spanPicker} from './span.js';
import {table} from './table.js';

const ROWS = 50;
const ROWS_OF_AN_EXPORT = 2000;
const HEADINGS = ['time', 'zone', 'building', 'kind', 'by', 'what', 'subject', 'priority', 'detail', 'why', 'id'];
const KINDS = [['', 'All'], ['action', 'Actions'], ['transaction', 'Transactions'], ['firing', 'Safety firings'], ['alarm', 'Alarms']];

function particulars({building, priority, change, decision, alarm, action}) {
  if (decision) {
    const {by, outcome, follows, rule, key, ops, why, txn} = decision;
    return {by, what: outcome, subject: follows ? `${decision.was_left_out ? 'left out' : decision.way_out ? 'else' : 'then'} of ${follows}` : rule ?? `key ${key}`, priority,
      detail: outcome === 'committed' ? ops.map(opText).join('; ') : verdict(decision), why, id: txn};
  }
  if (alarm) {
    return {what: change, subject: alarm.subject, detail: alarm.kind === 'raised' ? alarm.text : `${alarm.kind}: ${alarm.text}`,
      id: `${building}:${alarm.id}`};
  }
  return {by: action.by, what: action.action, subject: action.subject, detail: action.detail === action.why ? null : action.detail, why: action.why};
}

const flat = record => ({...record, priority: null, ...particulars(record),
  caveat: record.may_be_undone ? ' (may be undone by a forced recovery)' : ''});
const cells = row => [...localTime(Date.parse(row.at)),
  ...[row.building, row.kind, row.by, row.what + row.caveat, row.subject, row.priority, row.detail, row.why, row.id].map(asText)];

/** A page may end early, even with no record, and still have a next. */
async function newest(query) {
  const [records, missing] = [[], new Set()];
  let next = query.until;
  do {
    const page = await get('audit', {...query, until: next, limit: ROWS, first: 'newest'});
    records.push(...page.records);
    page.missing.forEach(building => missing.add(building));
    next = page.next;
  } while (next && records.length === 0);
  return {records, missing: [...missing], next};
}

/** The leaders' time is asked for once a visit, by the list that costs them least. */
async function nowMs(memory) {
  memory.aheadMs ??= (await get('locks', {limit: 1})).now_us / 1000 - Date.now();
  return Date.now() + memory.aheadMs;
}

export const audit = {
  title: () => 'Audit',
  hint: 'A whole name: zone, device, point, rule or person',
  everyMs: 5000,
  async render(view) {
    const {search, params, cursors, address, memory} = view;
    const span = spanOf(view, '24h');
    const query = {name: search, kind: params.get('kind') ?? '', ...bounds(span, await nowMs(memory))};
    const {records, missing, next} = await newest({...query, until: cursors.at(-1) ?? query.until});
    return [
      tag('div', {class: 'tools'},
        spanPicker(view, span),
        tag('span', {class: 'choices'}, KINDS.map(([kind, label]) => tag('a', {href: address({kind}), 'aria-current': kind === query.kind}, label))),
        exportButton(['audit', search, query.kind, span.words].filter(Boolean).join('-'), HEADINGS, async since => {
          const page = await getWhole('audit', {...query, since: since ?? query.since, limit: ROWS_OF_AN_EXPORT});
          return {rows: page.records.map(flat).map(cells), next: page.next};
        })),
      card(null,
        table([
          ['When', row => dateAndTime(row.at), 'name'],
          ['By', row => row.by],
          ['What', row => [row.kind !== 'action' && `${row.kind} `, badge(row.what), row.caveat]],
          ['Subject', row => row.subject],
          ['Detail', row => row.detail, 'wide'],
          ['Reason', row => row.why, 'wide'],
        ], records.map(flat), missing.length > 0 ? 'Nothing of that time is in what could be read.' : 'The audit has nothing of that time.'),
        tag('footer', {}, pager(view, next))),
      missing.length > 0 && tag('p', {class: 'gap', role: 'alert'},
        `This may not be all of ${missing.join(', ')}: a site is out of reach, or a leader has yet to copy its share.`),
      note('People\'s actions, alarms and safety firings, the newest first. The export has all of the chosen time, the oldest first.'),
    ];
  },
};
