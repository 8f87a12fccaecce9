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

export const tuple = fields => `(${fields.map(field => field?.digits ?? JSON.stringify(field)).join(', ')})`;
