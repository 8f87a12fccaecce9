// The token lives in this tab's storage, and leaves it only as a header.

const KEY = 'rouse-token';
const PATIENCE_MS = 8000;

export class Unanswered extends Error {
  message = 'This coordinator does not answer, so what you see is old.';
}

export class Rejected extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const isSignedIn = () => sessionStorage.getItem(KEY) !== null;
export const signOut = () => sessionStorage.removeItem(KEY);

export function signIn(token) {
  if (!/^[!-~]{1,500}$/.test(token)) {
    throw new Error('That is not a token: a token is one word of letters, digits and signs.');
  }
  sessionStorage.setItem(KEY, token);
}

export function get(path, query = {}) {
  const given = Object.entries(query).filter(([, value]) => value);
  return send(`${path}?${new URLSearchParams(given)}`, {});
}

export const post = (path, body) => send(path, {method: 'POST', body: JSON.stringify(body)});

async function send(path, options) {
  const response = await fetch(`../v1/${path}`, {
    ...options,
    headers: {authorization: `Bearer ${sessionStorage.getItem(KEY)}`},
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(() => {
    throw new Unanswered();
  });
  const answer = JSON.parse(await response.text(), keepLongNumbers);
  if (!response.ok) {
    throw new Rejected(response.status, answer.message);
  }
  return answer;
}

/** A field of a tuple, or the value of a hold, may have more digits than a JavaScript number. */
function keepLongNumbers(key, value, context) {
  const isField = key === 'value' || /^\d+$/.test(key);
  return isField && typeof value === 'number' && context ? {digits: context.source} : value;
}
