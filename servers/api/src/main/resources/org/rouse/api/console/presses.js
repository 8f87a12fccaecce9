// A press acts only on what the person saw. A refresh can slide another button under a finger that is on its way, and a tap
// can uncover one, such as by closing a form, before the second half of a double tap.

import {tag} from './dom.js';

const TO_NOTICE_MS = 1000;
/** How far apart the two halves of a double tap may land. */
const FINGER_PX = 24;
/** Until when each button is too new in its place to have been aimed at. */
const unseenUntilMs = new Map();
let lastTap = null;

/** The subject tells it from the page's other buttons of that label, for a screen reader too. */
export function button(label, subject, press, attributes = {}) {
  const action = label.toLowerCase().replaceAll(' ', '-');
  const element = tag('button', {'data-action': action, 'aria-label': `${label} ${subject}`.trim(), ...attributes}, label);
  return Object.assign(element, {press});
}

const meaning = ({ariaLabel, textContent, dataset}) => `${ariaLabel ?? textContent} ${JSON.stringify({...dataset})}`;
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

/** The element's point that is nearest to a tap, if the same finger could reach it. */
function reach(element, {x, y}) {
  const {left, right, top, bottom, width} = element.getBoundingClientRect();
  const within = (value, least, most) => Math.max(least + 3, Math.min(most - 3, value));
  const nearest = [within(x, left, right), within(y, top, bottom)];
  return width > 0 && Math.hypot(nearest[0] - x, nearest[1] - y) <= FINGER_PX ? nearest : null;
}

/** Takes every click, before anything acts on it. True if it hits a button that was not there at a tap just before, on the same spot. */
export function isStrayTap({target, detail, clientX: x, clientY: y}) {
  if (detail === 0) {
    return false;
  }
  const pressed = target.closest('button');
  if (pressed && performance.now() < lastTap?.untilMs && reach(pressed, lastTap) && !lastTap.inView.includes(meaning(pressed))) {
    return true;
  }
  const inView = [...document.querySelectorAll('button')].filter(element => {
    const point = reach(element, {x, y});
    return element === pressed || (point && document.elementFromPoint(...point) === element);
  });
  lastTap = {x, y, untilMs: performance.now() + TO_NOTICE_MS, inView: inView.map(meaning)};
  return false;
}
