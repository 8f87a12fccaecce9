import {tag} from './dom.js';
import {clock, count, duration} from './format.js';

const [WIDEST, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [1320, 190, 62, 14, 12, 24];
const AROUND_THE_CHART = 56;
const LEAST_MS = 10;
const LABEL_EVERY_US = 60e6;

export const legend = entries =>
  tag('div', {class: 'legend'}, entries.map(([kind, text]) => tag('span', {}, tag('i', {class: kind}), text)));

/**
 * The median and the 99th percentile of each interval. An interval without a commit is a gap, not a zero. The scale is
 * logarithmic, so that one bad interval does not flatten the others.
 */
export function waitChart(intervals) {
  const width = Math.min(WIDEST, innerWidth - AROUND_THE_CHART);
  const decades = Math.ceil(Math.log10(Math.max(1000, ...intervals.map(interval => interval.p99_ms)) / LEAST_MS));
  const x = index => LEFT + index * (width - LEFT - RIGHT) / (intervals.length - 1);
  const y = ms => HEIGHT - BOTTOM - Math.log10(Math.max(1, ms / LEAST_MS)) / decades * (HEIGHT - TOP - BOTTOM);
  const series = (field, kind) => tag('g', {class: kind},
    tag('path', {d: intervals.map((interval, index) => interval[field] === null
      ? ''
      : `${intervals[index - 1]?.[field] ? 'L' : 'M'}${x(index)} ${y(interval[field])}`).join('')}),
    intervals.map((interval, index) => interval[field] !== null
      && tag('circle', {cx: x(index), cy: y(interval[field]), r: width < 600 ? 2 : 3}, tag('title', {},
        `${clock(interval.start_us)}: ${duration(interval[field])}, of ${count(interval.committed)} commits`))));
  return [
    tag('svg', {id: 'chart', viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': 'The wait over five minutes'},
      Array.from({length: decades + 1}, (unused, decade) => LEAST_MS * 10 ** decade).map(ms => [
        tag('line', {x1: LEFT, x2: width - RIGHT, y1: y(ms), y2: y(ms)}),
        tag('text', {x: LEFT - 8, y: y(ms) + 4, 'text-anchor': 'end'}, duration(ms))]),
      intervals.map((interval, index) => [
        interval.start_us % LABEL_EVERY_US === 0
          && tag('text', {x: x(index), y: HEIGHT - 5, 'text-anchor': 'middle'}, clock(interval.start_us).slice(0, 5)),
        interval.aborted > 0 && tag('rect', {class: 'aborts', x: x(index) - 3, y: y(0) - 9, width: 6, height: 9},
          tag('title', {}, `${count(interval.aborted)} aborted`))]),
      series('p99_ms', 'tail'),
      series('p50_ms', 'median')),
    legend([['median', 'median'], ['tail', '99th percentile'], ['aborts', 'some aborted']]),
  ];
}
