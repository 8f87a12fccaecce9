// What comes from the audit trail. It may be slow or out of reach, so no page waits for it.

import {get} from './api.js';
import {badge, card, link, note} from './dom.js';
import {ago, dateAndTime, opText} from './format.js';
import {nothingListed} from './list.js';
import {table} from './table.js';

const ROWS = 20;
const ACKNOWLEDGEMENTS = 200;
const MOST_PAGES = 5;
const ASKED_AT_ONCE = 3;
const HISTORY_EVERY_MS = 15_000;
const LOOKING = 'Looking…';

/** The last answer, or the reason why there is none. It asks again in the background when that is old. */
export function latest(memory, everyMs, ask) {
  const state = memory.recalled ??= {answer: null, trouble: null, dueMs: 0};
  if (performance.now() >= state.dueMs) {
    const askedMs = performance.now();
    state.dueMs = Infinity;
    ask().then(answer => Object.assign(state, {answer, trouble: null, askedMs}), failure => { state.trouble = failure.message; })
      .finally(() => { state.dueMs = performance.now() + everyMs; });
  }
  return state;
}

export function acknowledged(memory, fits) {
  const {answer, trouble} = latest(memory, 0, () => get('actions', {name: 'acknowledge', limit: ACKNOWLEDGEMENTS}));
  const rows = (answer?.actions ?? [])
    .filter(one => one.action === 'acknowledge' && fits(`${one.subject} ${one.detail} ${one.by}`));
  return card('Acknowledged', trouble && note(trouble), table([
    ['When', one => dateAndTime(one.at)],
    ['By', one => one.by],
    ['Subject', one => one.subject],
    ['Alarm', one => one.detail],
  ], rows.slice(0, ROWS), answer ? 'None of the latest fits.' : LOOKING, 'acknowledged'));
}

async function decisionsIn(building, name) {
  const found = [];
  for (let page = 0, before = null; page < MOST_PAGES && before !== 0 && found.length < ROWS; page++) {
    const answer = await get('history', {building, name, limit: ROWS - found.length, before});
    found.push(...answer.decisions);
    before = answer.before;
  }
  return found;
}

/** A commit is in the history of its home, which may be any building. */
async function decisionsOf(name, buildings) {
  const [decisions, missing, toAsk] = [[], [], [...buildings]];
  await Promise.all(Array.from({length: ASKED_AT_ONCE}, async () => {
    while (toAsk.length > 0) {
      const building = toAsk.shift();
      await decisionsIn(building, name).then(found => decisions.push(...found), () => missing.push(building));
    }
  }));
  decisions.sort((one, other) => Date.parse(other.decided) - Date.parse(one.decided));
  return {decisions: decisions.slice(0, ROWS), missing: missing.sort()};
}

/** Timelines last only seconds at a peak, and end with their leader, so a search for a device or zone also looks in the history. */
export function pastDecisions(memory, search, status) {
  const buildings = [...new Set([...status.buildings.map(building => building.name), ...status.former_buildings ?? []])];
  if (!/^\S+\/\S*[^\s/]$/.test(search) || !buildings.includes(search.split('/')[0])) {
    return null;
  }
  const {answer, trouble, askedMs} = latest(memory, HISTORY_EVERY_MS, () => decisionsOf(search, buildings));
  return card(`From the history of ${search}`, trouble && note(trouble), table([
    ['Transaction', one => one.txn],
    ['Decided', one => dateAndTime(one.decided)],
    ['Rule or key', one => one.rule ? link('why', one.rule) : one.key ?? `${one.was_left_out ? 'left out' : one.way_out ? 'the else' : 'a later stage'} of ${one.follows}`],
    ['Token', one => one.by ?? ''],
    ['Outcome', one => [badge(one.outcome), ' ', one.may_be_repeat || one.may_have_missed ? one.detail : one.reason]],
    ['Lines', one => (one.ops ?? []).map(opText).join('; '), 'code'],
  ], answer?.decisions ?? [], answer ? nothingListed(answer, 'Nothing has been decided on it lately.') : LOOKING, 'history'),
  answer?.missing.length > 0 && note(`The history of ${answer.missing.join(', ')} could not be read, so this leaves it out.`),
  answer && note(`The latest that had been decided ${ago(askedMs * 1000, performance.now() * 1000)}. `
    + '“rouse history” goes further back.'));
}
