import {get} from './api.js';
import {legend} from './chart.js';
import {badge, card, link, note, tag} from './dom.js';
import {between, clock} from './format.js';
import {forgotten, missing} from './list.js';
import {table} from './table.js';

const MOST_ROWS = 300;
const BEYOND_THE_OUTCOME = 0.25;

export const cause = ({rule, follows, key}) =>
  rule ? link('why', rule) : follows ? ['a later stage of ', link('timeline', follows)] : key;

/**
 * A row for each part, on one axis that starts with the transaction. It ends soon after the last device acted, since
 * the confirmations come so much later that they would squeeze the rest out of sight.
 */
export function drawTimeline(txn) {
  const parts = txn.parts.toSorted((one, other) => one.later_stage - other.later_stage).slice(0, MOST_ROWS);
  const lastUs = Math.max(txn.begun_us + 1, txn.decided_us, ...parts.map(part => part.delivered_us ?? part.told_us ?? txn.now_us));
  const endUs = lastUs + (lastUs - txn.begun_us) * BEYOND_THE_OUTCOME;
  const share = us => 100 * Math.max(0, Math.min(us, endUs) - txn.begun_us) / (endUs - txn.begun_us);
  const step = (kind, fromUs, toUs) => fromUs !== null && tag('rect', {
    class: kind, x: `${share(fromUs)}%`, y: 5, width: `${Math.max(0.3, share(toUs ?? endUs) - share(fromUs))}%`, height: 12});
  const decidedAt = `${share(txn.decided_us)}%`;
  const bar = part => tag('svg', {class: 'bar'},
    step('locked', part.voted_us, part.told_us),
    step('voting', part.called_us, part.voted_us ?? part.told_us),
    !part.released && step('acting', part.told_us, part.delivered_us),
    txn.decided_us !== null && tag('line', {class: 'decided', x1: decidedAt, x2: decidedAt, y1: 0, y2: 22}));
  const after = us => between(txn.begun_us, us);
  return [
    tag('p', {class: 'summary'},
      badge(txn.outcome ?? 'undecided'), ' ', cause(txn), ` began at ${clock(txn.begun_us)}`,
      txn.decided_us !== null && ` and was decided after ${after(txn.decided_us)}`, txn.reason && `: ${txn.reason}`, '.',
      txn.set_off_us !== null && txn.begun_us - txn.set_off_us >= 1000
        && ` It had been set off ${between(txn.set_off_us, txn.begun_us)} before it began.`,
      ['dropped', 'superseded', 'left-out'].flatMap(state => (txn[state.replace('-', '_')] ?? []).flatMap(bag => [' Its part on ', link('why', bag), ' was ', badge(state), '.'])),
      txn.unproven && [' It is ', badge('unproven'), ': the lines after its proof were given up, for those of its else.'],
      (txn.apart ?? []).map(sentence => ` ${sentence}`),
      txn.parts.length > MOST_ROWS && ` These are the first ${MOST_ROWS} of its ${txn.parts.length} parts.`),
    table([
      ['Device', part => [part.later_stage && 'then ', link('why', part.device)]],
      [`0 to ${after(endUs)}`, bar, 'axis'],
      ['Called', part => part.voted_in_report ? 'was awake' : after(part.called_us), 'number'],
      ['Vote heard', part => part.voted_in_report ? 'in its report' : after(part.voted_us), 'number'],
      ['Outcome sent', part => after(part.told_us), 'number'],
      ['Acted', part => part.released ? 'let go' : after(part.delivered_us), 'number'],
      ['Confirmed', part => after(part.acted_us), 'number'],
    ], parts, 'It called no device.'),
    legend([['voting', 'waking and voting'], ['locked', 'locked, waiting for the outcome'],
      ['acting', 'being told (it may confirm seconds later, to save a frame)'], ['decided', 'decided']]),
  ];
}

export const timeline = {
  title: name => `Transaction ${name}`,
  section: 'transactions',
  async render({name}) {
    const txn = await get(`timelines/${encodeURIComponent(name)}`);
    return [
      missing(txn),
      forgotten(txn),
      card(null, drawTimeline(txn)),
      note('These are the leader\'s times: when it asked the gateway to wake a device, counted its vote, sent it the '
        + 'outcome and heard that it had acted. “Acted” is the gateway\'s estimate. One that only read, acts in '
        + 'a later stage or was in a round that was given up, is let go. The lines of ', link('why', name), ' are shown apart.'),
    ];
  },
};
