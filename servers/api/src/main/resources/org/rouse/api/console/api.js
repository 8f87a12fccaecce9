// The token lives in this tab's storage, and leaves it only as a header.

const KEY = 'rouse-token';
const PATIENCE_MS = 8000;
const VALUES = new Set(['value', 'base', 'standing', 'declared', 'min', 'mean', 'max']);
/** The coordinator that served the page, under whatever path a proxy has put it. */
export const HOME = '..';
let inUse = HOME;
let release = null;
let clusterVersion = 0;

export class Unanswered extends Error {
  message = 'This coordinator does not answer, so what you see is old.';
}

export class Rejected extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Whether a failure says nothing of the request, which may or may not have been carried out. */
export const isPassing = failure => failure instanceof Unanswered || failure.status >= 500 || failure.status === 429;

export const isSignedIn = () => sessionStorage.getItem(KEY) !== null;
export const forgetToken = () => sessionStorage.removeItem(KEY);
export const serverInUse = () => inUse;

export function useServer(url, status) {
  inUse = url;
  noteRelease(status);
}

/** Takes the status of the coordinator in use. */
export function noteRelease({node, coordinators, cluster_version: version}) {
  clusterVersion = version;
  release = coordinators.find(({name}) => name === node)?.release;
}

/** With this `shown`, a reset is refused once its latch has gone. Before cluster version 7, a coordinator may not take it. */
export const latchShown = () => clusterVersion >= 7 ? '' : undefined;

export function signIn(token) {
  if (!/^[!-~]{1,4000}$/.test(token)) {
    throw new Error('That is not a token: a token is one word of letters, digits and signs.');
  }
  sessionStorage.setItem(KEY, token);
}

export function get(path, query = {}, server = inUse) {
  const given = Object.entries(query).filter(([, value]) => value);
  return send(`${server}/v1/${path}?${new URLSearchParams(given)}`, {}, {});
}

/**
 * Tries that bear one `orderKey` are obeyed once.
 * A coordinator of release 0.4.0 takes no request that has one, or the field `shown`. One of 0.4.1 takes neither that with
 * an alarm, nor `shown_exceptions`.
 */
export function post(path, body, orderKey) {
  const guards = release !== '0.4.0' && orderKey && {'rouse-order': orderKey};
  const unknown = ['0.4.0', '0.4.1'].includes(release)
    && {shown_exceptions: undefined, shown: release === '0.4.0' || path.startsWith('alarms/') ? undefined : body.shown};
  return send(`${inUse}/v1/${path}`, {method: 'POST', body: withLongNumbers({...body, ...unknown})},
    {'rouse-by-hand': 'true', ...guards});
}

async function send(url, options, headers) {
  const token = isSignedIn() && {authorization: `Bearer ${sessionStorage.getItem(KEY)}`};
  let response, answer;
  try {
    response = await fetch(url, {...options, headers: {...headers, ...token}, signal: AbortSignal.timeout(PATIENCE_MS)});
    answer = response.status === 204 ? {} : JSON.parse(await response.text(), keepLongNumbers);
  } catch (lostOrFromAProxy) {
    throw new Unanswered();
  }
  if (!response.ok) {
    throw new Rejected(response.status, answer.message);
  }
  return answer;
}

/** A field of a tuple, or the value of a point, may have more digits than a JavaScript number. */
function keepLongNumbers(key, value, context) {
  const isField = VALUES.has(key) || /^\d+$/.test(key);
  return isField && typeof value === 'number' ? {digits: context?.source ?? String(value)} : value;
}

const withLongNumbers = body => `{${Object.entries(body).filter(([, value]) => value !== undefined)
  .map(([name, value]) => `"${name}":${value?.digits ?? JSON.stringify(value)}`)}}`;
