// Remembers where the other coordinators serve the API, and goes on at one of them when this one no longer answers.

import {get, HOME, noteRelease, serverInUse, useServer} from './api.js';
import {tag} from './dom.js';

const MOST_ASKED = 32;
const urls = new Map();
let moving = null;

export const consoleLink = (name, url) => /^https?:\/\//.test(url ?? '')
  ? tag('a', {href: `${url}/console/${location.hash}`, rel: 'noreferrer'}, name)
  : name;

/** One that is cut off takes all the others for down, and may no longer know their addresses. */
export function remember(status) {
  noteRelease(status);
  if (!status.cut_off) {
    urls.clear();
  }
  status.coordinators.filter(node => node.name !== status.node && node.url && (node.up || status.cut_off))
    .forEach(node => urls.set(node.name, node.url));
}

/** Moves to the first other coordinator that answers and is not cut off, and tells whether there was one. */
export function moveOn() {
  const others = [HOME, ...[...urls.values()].sort().slice(0, MOST_ASKED)].filter(url => url !== serverInUse());
  moving ??= Promise.any(others.map(url => get('status', {}, url).then(status => status.cut_off ? Promise.reject() : {url, status})))
    .then(({url, status}) => useServer(url, status)).then(() => true, () => false).finally(() => { moving = null; });
  return moving;
}

/** For a page that may not call the others: it came through a proxy, or under another name than the cluster's own. */
export function otherConsoles() {
  const links = [...urls].map(([name, url]) => [' ', consoleLink(name, url)]);
  return links.length > 0 ? [' Go on at', links] : ' Any other serves the same console.';
}
