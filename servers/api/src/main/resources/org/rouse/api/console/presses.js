// A press acts only on what the person saw. A refresh can slide another button under a finger that is on its way.

const TO_NOTICE_MS = 1000;
/** Until when each button is too new in its place to have been aimed at. */
const unseenUntilMs = new Map();

const meaning = ({dataset: {action, building, id}}) => `${action} ${building} ${id}`;
const overlap = (one, other) =>
  one.left < other.right && other.left < one.right && one.top < other.bottom && other.top < one.bottom;
const places = () => [...document.querySelectorAll('#page [data-action]')]
  .map(button => ({means: meaning(button), box: button.getBoundingClientRect()}));

/** Makes a change to the page, and notes the buttons that it puts where another was. */
export function watchingButtons(change) {
  const before = places();
  change();
  const nowMs = performance.now();
  [...unseenUntilMs].filter(([, untilMs]) => untilMs < nowMs).forEach(([means]) => unseenUntilMs.delete(means));
  places().filter(now => before.some(old => old.means !== now.means && overlap(old.box, now.box)))
    .forEach(({means}) => unseenUntilMs.set(means, nowMs + TO_NOTICE_MS));
}

export const wasSeen = button => !(performance.now() < unseenUntilMs.get(meaning(button)));
