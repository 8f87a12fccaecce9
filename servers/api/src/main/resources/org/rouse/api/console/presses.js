// A press acts only on what the person saw. A refresh can slide another button under a finger that is on its way.

import {tag} from './dom.js';

const TO_NOTICE_MS = 1000;
/** Until when each button is too new in its place to have been aimed at. */
const unseenUntilMs = new Map();

/** The subject tells it from the page's other buttons of that label, for a screen reader too. */
export function button(label, subject, press, attributes = {}) {
  const action = label.toLowerCase().replaceAll(' ', '-');
  const element = tag('button', {'data-action': action, 'aria-label': `${label} ${subject}`.trim(), ...attributes}, label);
  return Object.assign(element, {press});
}

const meaning = ({ariaLabel, dataset: {building, id}}) => `${ariaLabel} ${building} ${id}`;
const overlap = (one, other) =>
  one.left < other.right && other.left < one.right && one.top < other.bottom && other.top < one.bottom;
const places = () => [...document.querySelectorAll('#page [data-action]')]
  .map(element => ({means: meaning(element), box: element.getBoundingClientRect()}));

/** Makes a change to the page, and notes the buttons that it puts where another was. */
export function watchingButtons(change) {
  const before = places();
  change();
  const nowMs = performance.now();
  [...unseenUntilMs].filter(([, untilMs]) => untilMs < nowMs).forEach(([means]) => unseenUntilMs.delete(means));
  places().filter(now => before.some(old => old.means !== now.means && overlap(old.box, now.box)))
    .forEach(({means}) => unseenUntilMs.set(means, nowMs + TO_NOTICE_MS));
}

export const wasSeen = element => !(performance.now() < unseenUntilMs.get(meaning(element)));
