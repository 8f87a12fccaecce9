// Sends what a person orders, and shows what became of it. Only a leader's answer is ever shown as an outcome.

import {get, isPassing, post} from './api.js';
import {moveOn} from './coordinators.js';
import {ask, REASON} from './dialog.js';
import {badge, tag, update} from './dom.js';
import {opText, verdict} from './format.js';

const RETRY_FOR_MS = 30_000;
const RETRY_EVERY_MS = 500;
/** A key keeps its answer for ten minutes. Sent after that, the transaction could run twice. */
const KEY_LASTS_MS = 9 * 60_000;
const FOLLOW_EVERY_MS = {pending: 400, overdue: 5000};
const UNKNOWN = 'It may or may not have been done.';
/** Such a form is not offered again, since it would still show what is no longer so. */
const OUT_OF_DATE = 'it has changed since it was shown';

const tray = document.querySelector('#outcomes');
/** The newest first. One that is fine makes way for the next, and one whose answer is awaited cannot be closed. */
let entries = [];
let lastId = 0;

const pause = ms => new Promise(resolve => setTimeout(resolve, ms));
const newKey = () => `console-${[...crypto.getRandomValues(new Uint32Array(3))].map(part => part.toString(36)).join('')}`;

function draw() {
  update(tray, tag('div', {}, entries.map(({id, title, states, text, offer, isAwaited}) => tag('div', {class: 'outcome', 'data-number': id},
    tag('b', {}, title),
    tag('p', {}, states.map(state => [badge(state), ' ']), text),
    offer && tag('button', {'data-offer': id}, offer.label),
    !isAwaited && tag('button', {'data-close': id, 'aria-label': `Close: ${title}`}, '×')))));
  document.documentElement.style.setProperty('--tray', `${tray.offsetHeight}px`);
}

function begin(title) {
  const entry = {id: String(++lastId), title};
  entries = [entry, ...entries.filter(other => !other.isFine)];
  return entry;
}

function show(entry, states, text, {isFine = false, offer = null, isAwaited = false} = {}) {
  Object.assign(entry, {states, text, isFine, offer, isAwaited});
  draw();
}

function close(entry) {
  entries = entries.filter(other => other !== entry);
  draw();
}

/** At a sign-out, so that nothing is sent again under the next person's name. */
export function dropOutcomes() {
  entries = [];
  draw();
}

/**
 * Tries at one coordinator after another until there is an answer. Else it shows why not, and gives null. It goes by
 * the date, since the page's own clock can stand still while a phone sleeps.
 */
async function insist(entry, attempt, {again, edit}) {
  const endMs = Date.now() + RETRY_FOR_MS;
  let trouble = '';
  show(entry, [entry.onlyReads ? 'reading' : 'sending'], '', {isAwaited: !entry.onlyReads});
  while (Date.now() < endMs && entries.includes(entry)) {
    try {
      const answer = await attempt();
      if (answer.outcome !== 'unknown') {
        tray.dispatchEvent(new Event('answered'));
        return answer;
      }
    } catch (failure) {
      if (!isPassing(failure)) {
        if (entry.isInDoubt && !entry.onlyReads) {
          show(entry, ['unknown'], `${UNKNOWN} An earlier try had no answer, and now: ${failure.message}`);
        } else {
          show(entry, ['refused'], failure.message, {offer: failure.message?.startsWith(OUT_OF_DATE) ? null : edit});
        }
        return null;
      }
      trouble = failure.status ? ` (${failure.message})` : '';
      show(entry, [entry.onlyReads ? 'waiting' : 'unknown'], `No answer yet${trouble}. Asking again…`, {isAwaited: !entry.onlyReads});
      await moveOn();
    }
    entry.isInDoubt = true;
    await pause(RETRY_EVERY_MS);
  }
  const [state, result] = entry.onlyReads ? ['failed', 'Nothing was saved.'] : ['unknown', `${UNKNOWN} It is safe to ask again.`];
  show(entry, [state], `No answer came${trouble}. ${result}`, {offer: {label: 'Ask again', take: again}});
  return null;
}

const editing = (entry, reopen) => reopen && {label: 'Edit', take: () => { close(entry); reopen(); }};

/** Asks before the same lines are sent again with the names of the latches that stopped them. */
const resetting = (entry, path, body, {bag, detail, latched_by: commits}) => ({label: 'Reset the latch…', take: () => ask({
  title: `Reset the latch on ${bag}`,
  about: `${entry.title} was stopped, because ${detail.split('; to reset it')[0]} (${commits.join(', ')}). Go on only if its cause is gone.`
    + (/^hold /m.test(body.lines) ? ' When your override ends, the output returns to the latched value.' : ''),
  fields: [REASON],
  verb: 'Reset',
  submit: ({why}) => {
    close(entry);
    transact(entry.title, path, {...body, lines: `resets ${commits.join(', ')}\n${body.lines}`, why});
  },
})});

/** Runs a transaction, or a change of a setting, under one key however often it is sent. */
export function transact(title, path, body, reopen) {
  const [entry, key, lastMs] = [begin(title), newKey(), Date.now() + KEY_LASTS_MS];
  const edit = editing(entry, reopen);
  const attempt = () => Date.now() < lastMs ? post(path, {...body, key}) : get('transactions', {key}).catch(failure => {
    throw failure.status === 404 ? new Error(`it is too old to send again. Search the audit for ${key}.`) : failure;
  });
  const again = async () => {
    const answer = await insist(entry, attempt, {again, edit});
    if (answer?.outcome === 'committed') {
      await follow(entry, answer);
    } else if (answer) {
      show(entry, [answer.outcome], `${verdict(answer).slice(answer.outcome.length).replace(/^:/, '')}. Nothing was changed.`,
        {offer: answer.latched_by ? resetting(entry, path, body, answer) : answer.detail?.startsWith(OUT_OF_DATE) ? undefined : edit});
    }
  };
  again();
}

async function follow(entry, first) {
  const lastMs = Date.now() + KEY_LASTS_MS;
  for (let answer = first; entries.includes(entry);) {
    const states = [...new Set(answer.parts.map(part => part.state))];
    const caveats = answer.ops.filter(op => op.held_by || op.ends_nothing).map(op => `: ${opText(op)}`);
    const text = answer.txn + caveats.join('');
    const everyMs = Math.min(...states.map(state => FOLLOW_EVERY_MS[state] ?? Infinity));
    show(entry, ['committed', ...states], text, {isFine: caveats.length === 0 && states.every(state => ['applied', 'skipped'].includes(state))});
    if (everyMs === Infinity) {
      return;
    }
    await pause(everyMs);
    try {
      const newer = await get('transactions', {key: first.key, building: first.building});
      answer = newer.outcome === 'committed' ? newer : answer;
    } catch (failure) {
      if (!isPassing(failure) || Date.now() > lastMs) {
        return show(entry, ['committed', ...states], `${text}. This is the last that was heard.`);
      }
    }
  }
}

/** Carries out an order. `attempt` may run again. It is given a test of whether the person still waits, and one key for all its tries. */
export function order({title, done = 'done', onlyReads = false, reopen}, attempt) {
  const entry = Object.assign(begin(title), {onlyReads});
  const key = newKey();
  const again = async () => {
    const answer = await insist(entry, () => attempt(() => entries.includes(entry), key), {again, edit: editing(entry, reopen)});
    if (answer) {
      show(entry, [done], '', {isFine: true});
    }
  };
  return again();
}

addEventListener('hashchange', () => entries.filter(({isFine}) => isFine).forEach(close));
tray.addEventListener('click', ({target}) => {
  const dataset = {...target.dataset};
  entries.find(({id}) => id === dataset.offer)?.offer?.take();
  entries.filter(({id}) => id === dataset.close).forEach(close);
});
