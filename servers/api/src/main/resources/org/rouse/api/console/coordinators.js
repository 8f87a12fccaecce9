// Remembers where the other coordinators serve the console, for when this one no longer answers.

import {tag} from './dom.js';

const urls = new Map();

export const consoleLink = (name, url) => /^https?:\/\//.test(url ?? '')
  ? tag('a', {href: `${url}/console/${location.hash}`, rel: 'noreferrer'}, name)
  : name;

/** One that is cut off takes all the others for down, and may no longer know their addresses. */
export function remember(status) {
  if (!status.cut_off) {
    urls.clear();
  }
  status.coordinators.filter(node => node.name !== status.node && node.url && (node.up || status.cut_off))
    .forEach(node => urls.set(node.name, node.url));
}

export function otherConsoles() {
  const links = [...urls].map(([name, url]) => [' ', consoleLink(name, url)]);
  return links.length > 0 ? [' Go on at', links] : ' Any other serves the same console.';
}
