const NUMBER = new Intl.NumberFormat('en');
let zone = null;

/** Every time is shown in the site's zone, wherever the browser is. Returns the zone in use. */
export function useZone(name) {
  if (zone?.asked !== name) {
    const formats = timeZone => ({
      asked: name,
      name: timeZone,
      clock: new Intl.DateTimeFormat('en-GB', {timeStyle: 'medium', timeZone}),
      full: new Intl.DateTimeFormat('en-GB', {dateStyle: 'medium', timeStyle: 'medium', timeZone}),
      parts: new Intl.DateTimeFormat('en-GB', {year: 'numeric', month: '2-digit', day: '2-digit', hour: '2-digit', minute: '2-digit',
        second: '2-digit', fractionalSecondDigits: 3, hourCycle: 'h23', timeZoneName: 'longOffset', timeZone}),
    });
    try {
      zone = formats(name);
    } catch (unknownToThisBrowser) {
      zone = formats('UTC');
    }
  }
  return zone.name;
}
useZone('UTC');

export const zoneName = () => zone.name;

/** The time as a spreadsheet takes it, and the offset, which tells apart the two equal hours when summer time ends. */
export function localTime(ms) {
  const {year, month, day, hour, minute, second, fractionalSecond, timeZoneName} =
    Object.fromEntries(zone.parts.formatToParts(ms).map(({type, value}) => [type, value]));
  return [`${year}-${month}-${day} ${hour}:${minute}:${second}.${fractionalSecond}`, `UTC${timeZoneName.slice('GMT'.length) || '+00:00'}`];
}

export const count = number => NUMBER.format(number);
export const clock = us => us === null ? '' : zone.clock.format(us / 1000);
export const dateAndTime = iso => iso && zone.full.format(new Date(iso));
/** For a leader's sentence that opens with a decision and its time in UTC. The rest may quote a user, and stays as it is. */
export const inZone = text => text.replace(/^(\S+ \w+ at )(\d{4}-\d\d-\d\dT[\d:.]+Z)/, (all, decision, iso) => decision + dateAndTime(iso));
export const percent = share => `${Math.round(100 * share)}%`;

export function duration(ms) {
  if (ms === null) return '–';
  if (ms < 1000) return `${count(Math.round(ms))} ms`;
  if (ms < 120_000) return `${Number((ms / 1000).toPrecision(3))} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${count(Math.round(ms / 3_600_000))} h`;
}

export const between = (fromUs, toUs) => fromUs === null || toUs === null ? '' : duration((toUs - fromUs) / 1000);

export function ago(us, nowUs) {
  const s = Math.max(0, Math.round((nowUs - us) / 1e6));
  return us === null ? '' : s < 2 ? 'just now' : `${duration(s * 1000)} ago`;
}

/** A value as a person reads it. */
export const plain = (value, unit) => value === null ? '' : `${value.digits ?? value}${unit ? ` ${unit}` : ''}`;

/** A value as the rule language has it. */
export const literal = value => typeof value === 'string' ? `"${value.replace(/[\\"]/g, '\\$&').replaceAll('\n', '\\n')}"` : plain(value);
export const tuple = fields => `(${fields.map(literal).join(', ')})`;

const UNITS = [['d', 86_400_000], ['h', 3_600_000], ['m', 60_000], ['s', 1000], ['ms', 1]];
const written = ms => UNITS.filter(([, unitMs]) => ms % unitMs === 0).map(([unit, unitMs]) => ms / unitMs + unit)[0];
const joined = (...parts) => parts.filter(Boolean).join('');

/** These two have the words of the command line. */
export const verdict = ({outcome, txn, reason, bag, detail}) =>
  joined(outcome, txn && ` ${txn}`, reason && `: ${reason}`, bag && ` at ${bag}`, detail && ` (${detail})`);

export const opText = ({held_by: holder, ...op}) => joined(
  op.stage && (op.way_out ? 'else ' : op.proof ? 'then when ' : 'then '), `${op.op} ${op.bag}`, op.tuple?.length && ` ${tuple(op.tuple)}`,
  op.proof && ` ${op.proof} within ${written(op.within_ms)}`, op.for_ms && ` for ${written(op.for_ms)}`,
  op.owner && ` as ${op.owner}`, op.if_able && ' if able', op.priority && ` at the priority ${op.priority}`,
  op.left_out && `, left out (${op.left_out})`, op.no_vote && ', with no vote', op.preempts && ', for the safety put',
  op.ends_nothing && ', which found no such hold and released nothing',
  holder && joined(`, but the output stays held at ${literal(holder.value)}`, holder.owner && ` by ${holder.owner}`, ` at the priority ${holder.priority}`));
