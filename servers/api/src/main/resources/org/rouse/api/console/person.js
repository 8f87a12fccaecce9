// Who is signed in, and what to offer them. The coordinators check every request all the same.

import {forgetToken, get, isSignedIn, post, signIn} from './api.js';

const STARTED = 'rouse-sign-in';
const here = () => location.origin + location.pathname;
export let me = null;

export const isWithin = (name, zone) => name === zone || name.startsWith(`${zone}/`);

const rolesAt = name => (me?.roles ?? []).map(grant => grant.split('@'))
  .filter(([, zone]) => zone === undefined || isWithin(name, zone)).map(([role]) => role);

export const maySee = name => rolesAt(name).length > 0;

export const noCells = () => maySee('') ? 'The site has no cells.' : 'No cell is yours to see. That takes a role on its whole building.';

export const mayOperate = name => rolesAt(name).some(role => role !== 'viewer');

/** A coordinator of release 0.4.0 names no zones. */
export const mayUseSafety = name => me.safety && (me.safety_zones ?? ['']).some(zone => !zone || isWithin(name.toUpperCase(), zone.toUpperCase()));

/** Plain tokens share the owner "client", under which one operator's override would replace another's. */
export const myOwner = () => me.owner === 'client' ? `client:${me.name.replaceAll('@', ':')}` : me.owner;

export async function learnWhoIsSignedIn() {
  me ??= await get('me');
}

export function forget() {
  me = null;
  forgetToken();
}

/** The tab forgets the secret whether or not the cluster hears of it. */
export function signOut() {
  const ended = me?.person && post('sign-out', {}).catch(failure => {
    throw new Error(`This tab is signed out, but the cluster has not confirmed that the session is over. ${failure.message}`);
  });
  forget();
  return ended;
}

export const hasProvider = async () => (await get('sign-in')).available;

export async function goToProvider() {
  const {url, verifier} = await post('sign-in/start', {redirect_uri: here()});
  sessionStorage.setItem(STARTED, JSON.stringify({verifier, hash: location.hash}));
  location.assign(url);
}

/** Finishes a sign-in that this tab started, if the provider has just sent the browser back. */
export async function returnFromProvider() {
  const response = location.search;
  if (!new URLSearchParams(response).has('state')) {
    return;
  }
  const started = JSON.parse(sessionStorage.getItem(STARTED));
  sessionStorage.removeItem(STARTED);
  history.replaceState(null, '', here() + (started?.hash ?? ''));
  if (started) {
    signIn((await post('sign-in/finish', {redirect_uri: here(), verifier: started.verifier, response})).secret);
  } else if (!isSignedIn()) {
    throw new Error('That sign-in was not started in this tab. Sign in again.');
  }
}
