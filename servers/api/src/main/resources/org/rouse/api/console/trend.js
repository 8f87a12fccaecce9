// <trend-chart name span now> draws one point's trend with uPlot. It asks only while it is on the screen, and for a
// fixed number of intervals however long the span.

import {get} from './api.js';
import {note, tag} from './dom.js';
import {duration, localTime, plain, zoneName} from './format.js';
import uPlot from './uPlot.esm.js';

const LARGE = {intervals: 300, height: 280, leastAgeMs: 2000, mostAgeMs: 30_000};
const SMALL = {intervals: 40, height: 30, leastAgeMs: 30_000, mostAgeMs: 30_000};
const TICK_MS = 100;
const ASKED_AT_ONCE = 2;
/** So that a page of charts leaves the browser's few connections free for a person's command. */
const lanes = Array.from({length: ASKED_AT_ONCE}, () => Promise.resolve());

function inTurn(work) {
  const turn = lanes.shift().then(work);
  lanes.push(turn.catch(() => {}));
  return turn;
}

async function intervalsOf(name, {lastMs, sinceMs, untilMs}, nowMs, wanted) {
  const endMs = Math.floor(Math.min(untilMs ?? nowMs, nowMs) / TICK_MS) * TICK_MS;
  const everyMs = Math.ceil((lastMs ?? endMs - sinceMs) / wanted / 1000) * 1000;
  const trend = {rows: [], everyMs, endMs, incomplete: false};
  let since = everyMs > 0 && new Date(sinceMs ?? Math.floor((endMs - lastMs) / everyMs) * everyMs).toISOString();
  while (since) {
    const page = await get('trends', {name, since, until: new Date(endMs).toISOString(), every_ms: everyMs});
    for (const {role, rows} of page.series.slice(0, 1)) {
      trend.isEvent = role === 'event';
      trend.rows.push(...rows.map(row => {
        const atMs = Date.parse(row.at);
        return {...row, atMs, unseenMs: trend.isEvent ? 0 : Math.max(0, Math.min(everyMs, endMs - atMs) - row.observed_ms)};
      }));
    }
    trend.incomplete ||= page.incomplete;
    since = page.next;
  }
  return trend;
}

const number = value => value ? Number(value.digits) : null;

function summary({rows, everyMs, isEvent, incomplete}, unit) {
  const sum = field => rows.reduce((total, row) => total + row[field], 0);
  const ends = rows.flatMap(row => [row.min, row.max]).filter(Boolean).sort((one, other) => number(one) - number(other));
  const gaps = rows.filter((row, index) => row.unseenMs > 0 && !(rows[index - 1]?.unseenMs > 0)).length;
  return [
    isEvent ? `${sum('samples')} events, counted for each ${duration(everyMs)}.`
      : ends.length > 0 && `Least ${plain(ends[0], unit)}, greatest ${plain(ends.at(-1), unit)}. The line is the mean of each ${duration(everyMs)}, and the band its range.`,
    !isEvent && (gaps === 0 ? 'All of this time was observed.' : `Not observed, and shaded: ${duration(sum('unseenMs'))} in ${gaps} ${gaps === 1 ? 'gap' : 'gaps'}.`),
    incomplete && 'This may not be all: the leader has yet to copy some of its trends.',
  ].filter(Boolean).join(' ');
}

/** Each interval has a point at both its ends, so that a line stops exactly where a gap begins. No event is no count of zero, since the device may have been unheard. */
function columns({rows, everyMs, endMs, isEvent}) {
  const twice = value => rows.flatMap(row => [value(row), value(row)]);
  return [
    rows.flatMap(({atMs}) => [atMs / 1000, (Math.min(atMs + everyMs, endMs) - 1) / 1000]),
    twice(row => isEvent ? row.samples || null : number(row.mean ?? row.max)),
    twice(row => isEvent ? null : number(row.max)),
    twice(row => isEvent ? null : number(row.min)),
  ];
}

function timeLabels(plot, splits, axis, space, stepS) {
  return splits.map(s => localTime(s * 1000)[0]).map((time, index, all) => stepS >= 86_400 ? time.slice(5, 10)
    : time.slice(11, stepS < 60 ? 19 : 16) + (all[index - 1]?.startsWith(time.slice(0, 10)) ? '' : `\n${time.slice(0, 10)}`));
}

const sight = new IntersectionObserver(changes => changes.forEach(({target, isIntersecting}) => target.see(isIntersecting)));
const widths = new ResizeObserver(changes => changes.forEach(({target}) => target.fit()));

customElements.define('trend-chart', class extends HTMLElement {
  static observedAttributes = ['name', 'span', 'now'];
  drawsItself = true;
  #isSeen = false;
  #subject = null;
  #dueMs = 0;
  #trend = null;
  plot = null;

  connectedCallback() {
    [sight, widths].forEach(observer => observer.observe(this));
  }

  disconnectedCallback() {
    [sight, widths].forEach(observer => observer.unobserve(this));
    this.#isSeen = false;
    this.#clear();
  }

  attributeChangedCallback() {
    queueMicrotask(() => this.#follow());
  }

  see(isSeen) {
    this.#isSeen = isSeen;
    this.#follow();
  }

  fit() {
    this.plot?.setSize({width: this.clientWidth, height: this.#size.height});
  }

  get #size() {
    return this.classList.contains('small') ? SMALL : LARGE;
  }

  #clear(...words) {
    this.plot?.destroy();
    this.plot = null;
    this.replaceChildren(...words);
  }

  async #follow() {
    const [name, span] = [this.getAttribute('name'), this.getAttribute('span')];
    if (this.#subject?.name !== name || this.#subject.span !== span) {
      this.#subject = {name, span};
      this.#dueMs = 0;
      this.#clear();
    }
    if (!this.#isSeen || performance.now() < this.#dueMs) {
      return;
    }
    const [subject, {intervals, leastAgeMs, mostAgeMs}] = [this.#subject, this.#size];
    const isWanted = () => subject === this.#subject && this.isConnected;
    this.#dueMs = Infinity;
    const trend = await inTurn(() => isWanted() && intervalsOf(name, JSON.parse(span), Number(this.getAttribute('now')), intervals))
      .catch(failure => ({failure, everyMs: 0}));
    if (isWanted()) {
      this.#dueMs = performance.now() + Math.min(mostAgeMs, Math.max(leastAgeMs, trend.everyMs / 4));
      this.#show(trend);
    }
  }

  #show(trend) {
    if (trend.failure || trend.rows.length === 0) {
      return this.#clear(note(this.#size === SMALL ? 'no chart' : trend.failure?.message ?? 'That time is yet to come.'));
    }
    this.#trend = trend;
    if (this.plot === null) {
      this.#clear();
      this.plot = new uPlot(this.#options(), columns(trend), this);
      this.append(note());
    } else {
      this.plot.setData(columns(trend));
    }
    this.lastChild.textContent = summary(trend, this.getAttribute('unit'));
  }

  #options() {
    const colour = name => () => getComputedStyle(this).getPropertyValue(`--${name}`);
    const isLarge = this.#size === LARGE;
    const axis = {show: isLarge, stroke: colour('faint'), grid: {stroke: colour('line'), width: 1}, ticks: {show: false}};
    const series = (label, width) => ({label, width, stroke: colour('link'), points: {show: false}});
    return {
      width: this.clientWidth,
      height: this.#size.height,
      tzDate: s => uPlot.tzDate(new Date(s * 1000), zoneName()),
      legend: {show: isLarge},
      cursor: {show: isLarge, y: false, drag: {x: false}},
      select: {show: false},
      scales: this.#trend.isEvent ? {y: {range: (plot, least, most) => [0, (most ?? 0) + 1]}} : {},
      axes: [{...axis, space: 80, values: timeLabels}, {...axis, size: 56}],
      series: [{label: 'at', value: (plot, s) => s === null ? '–' : localTime(s * 1000)[0].slice(0, 19)},
        this.#trend.isEvent ? {...series('events', 2), fill: colour('link')} : series('mean', 2),
        series('greatest', 0.3), series('least', 0.3)],
      bands: [{series: [2, 3], fill: colour('band')}],
      hooks: {drawClear: [plot => this.#shadeGaps(plot, colour('unseen')())]},
    };
  }

  #shadeGaps(plot, colour) {
    const {rows, everyMs, endMs} = this.#trend;
    const x = ms => Math.round(plot.valToPos(ms / 1000, 'x', true));
    plot.ctx.save();
    plot.ctx.fillStyle = colour;
    rows.filter(row => row.unseenMs > 0).forEach(({atMs}) =>
      plot.ctx.fillRect(x(atMs), plot.bbox.top, Math.max(1, x(Math.min(atMs + everyMs, endMs)) - x(atMs)), plot.bbox.height));
    plot.ctx.restore();
  }
});

export const trendChart = ({device, point, unit}, span, nowUs, size = 'large') =>
  tag('trend-chart', {class: size, name: `${device}.${point}`, unit: unit ?? '', span: JSON.stringify(span), now: Math.floor(nowUs / 1000)});
