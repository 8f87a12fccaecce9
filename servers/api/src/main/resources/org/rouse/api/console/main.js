// Shows the page that the address names, and asks for it again a second after each answer while the tab is in view.

import {acknowledge, alarms, openAlarms} from './alarms.js';
import {get, isSignedIn, signIn, signOut, Unanswered} from './api.js';
import {otherConsoles, remember} from './coordinators.js';
import {tag, update} from './dom.js';
import {count, useZone} from './format.js';
import {health} from './health.js';
import {batteries, cells, devices, holds, locks, rules, transactions} from './lists.js';
import {wasSeen, watchingButtons} from './presses.js';
import {timeline} from './timeline.js';
import {why} from './why.js';

const PAGES = new Map(Object.entries({health, transactions, timeline, locks, rules, why, devices, holds, cells, batteries, alarms}));
const REFRESH_MS = 1000;
const LATE_MS = 3000;
const TYPING_MS = 120;
const TROUBLE_STAYS_MS = 6000;
const CUT_OFF = 'This coordinator is cut off from the others or removed, so it cannot tell what is happening.';

const the = selector => document.querySelector(selector);
let view;
let timer;
/** Runs from the first refresh that has had no answer, whatever is clicked meanwhile. */
let lateTimer = null;
/** Counts the refreshes, so that a late answer cannot overwrite a newer one. */
let turn = 0;
let troubleStaysUntilMs = 0;
let zoneName = null;
let isCutOff = false;
/** The sites that this coordinator cannot reach, as a sentence names them. */
let unseen = [];

function say(trouble, stayMs = 0) {
  if (trouble || performance.now() > troubleStaysUntilMs) {
    const words = trouble || (isCutOff && [CUT_OFF, otherConsoles()])
      || (unseen.length > 0 && `This coordinator cannot reach ${unseen.join(', ')}. What is kept there is left out.`);
    update(the('#trouble'), tag('p', {}, words));
    the('#trouble').hidden = !words;
    troubleStaysUntilMs = performance.now() + stayMs;
  }
}

function route() {
  const [, named, name, query] = location.hash.match(/^#?([^/?]*)\/?([^?]*)\??(.*)$/);
  const search = new URLSearchParams(query).get('search') ?? '';
  const key = PAGES.has(named) ? named : 'health';
  const page = PAGES.get(key);
  view = {page, name: new URLSearchParams(`name=${name}`).get('name'), search, cursors: history.state?.cursors ?? [], memory: {}};
  the('#title').textContent = page.title(view.name);
  document.title = `${page.title(view.name)} · Rouse`;
  Object.assign(the('#search'), {value: search, hidden: !page.hint, placeholder: page.hint ?? ''});
  the('#page').replaceChildren();
  document.querySelectorAll('nav a').forEach(tab => {
    tab.ariaCurrent = tab.hash === `#${page.section ?? key}` ? 'page' : null;
  });
  refreshIn(0);
}

/** Keeps the search in the address and the page of the list in its history entry, so that Back returns to both. */
function look(search, cursors) {
  Object.assign(view, {search, cursors, memory: {}});
  const address = location.hash.replace(/\?.*/, '') + (search && `?${new URLSearchParams({search})}`);
  history.replaceState({cursors}, '', address);
}

function refreshIn(ms) {
  turn++;
  clearTimeout(timer);
  timer = setTimeout(refresh, ms);
}

async function refresh() {
  ['nav', 'main', '#sign-out', '#node'].forEach(part => { the(part).hidden = !isSignedIn(); });
  the('#sign-in').hidden = isSignedIn();
  if (!isSignedIn()) {
    the('#page').replaceChildren();
    return;
  }
  const own = turn;
  const status = get('status');
  lateTimer ??= setTimeout(() => showTrouble(new Unanswered()), LATE_MS);
  const shown = status.then(showStatus, () => {}).finally(() => {
    clearTimeout(lateTimer);
    lateTimer = null;
  });
  try {
    if (zoneName === null) {
      await shown;
    }
    const nodes = await view.page.render({...view, status});
    if (own === turn) {
      watchingButtons(() => update(the('#page'), tag('div', {}, nodes)));
      the('#page').classList.remove('old');
      say('');
    }
  } catch (failure) {
    if (own === turn) {
      showTrouble(failure);
      if (failure.status === 401) {
        signOut();
      }
    }
  }
  if (own === turn && !document.hidden) {
    refreshIn(isSignedIn() ? REFRESH_MS : 0);
  }
}

function showTrouble(failure) {
  the('#page').classList.add('old');
  say([failure.message, (failure instanceof Unanswered || isCutOff) && otherConsoles()]);
}

function showStatus(status) {
  const open = openAlarms(status).length;
  the('#alarm-count').textContent = open > 0 ? count(open) : '';
  zoneName = useZone(status.buildings.find(building => building.time_zone)?.time_zone ?? zoneName ?? 'UTC');
  the('#node').textContent = `${status.node} · site version ${status.site_version} · times in ${zoneName}`;
  isCutOff = status.cut_off;
  unseen = [...new Set(status.buildings.filter(building => building.out_of_reach).map(({site}) => site ? `the site ${site}` : 'the data centres'))];
  remember(status);
}

/** Does what the user asked for, and shows the result or the reason why not. */
async function attempt(work) {
  try {
    await work();
  } catch (failure) {
    say(failure.message, TROUBLE_STAYS_MS);
  }
  refreshIn(0);
}

const ACTIONS = {
  next: ({after}) => view.cursors.at(-1) === after || look(view.search, [...view.cursors, after]),
  previous: () => look(view.search, view.cursors.slice(0, -1)),
  acknowledge,
};

the('#page').addEventListener('click', ({target}) => {
  if (target.dataset.action && !wasSeen(target)) {
    say('The page changed as you pressed, so nothing was done.', TROUBLE_STAYS_MS);
  } else if (target.dataset.action) {
    attempt(() => ACTIONS[target.dataset.action](target.dataset));
  }
});
the('#search').addEventListener('input', ({target}) => {
  look(target.value.trim(), []);
  refreshIn(TYPING_MS);
});
the('#sign-in').addEventListener('submit', event => {
  event.preventDefault();
  attempt(() => signIn(the('#token').value.trim()));
  event.target.reset();
});
the('#token-file').addEventListener('change', ({target}) => {
  const [file] = target.files;
  attempt(async () => signIn((await file.slice(0, 1000).text()).trim()));
  target.form.reset();
});
the('#sign-out').addEventListener('click', () => attempt(signOut));
document.addEventListener('visibilitychange', () => refreshIn(0));
addEventListener('hashchange', route);
route();
