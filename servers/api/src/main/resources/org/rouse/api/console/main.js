// Shows the page that the address names, and asks for it again a second after each answer while the tab is in view.

import {alarms, openAlarms} from './alarms.js';
import {get, isPassing, isSignedIn, serverInUse, signIn, Unanswered} from './api.js';
import {audit} from './audit.js';
import {moveOn, otherConsoles, remember} from './coordinators.js';
import {closeDialog} from './dialog.js';
import {tag, update} from './dom.js';
import {count, useZone} from './format.js';
import {health} from './health.js';
import {given} from './list.js';
import {cells, devices, holds, latches, locks, rules, transactions} from './lists.js';
import {dropOutcomes} from './outcomes.js';
import {forget, goToProvider, hasProvider, learnWhoIsSignedIn, me, returnFromProvider, signOut} from './person.js';
import {point} from './point.js';
import {points} from './points.js';
import {isStrayTap, wasSeen, watchingButtons} from './presses.js';
import {settings} from './settings.js';
import {timeline} from './timeline.js';
import {slow} from './slow.js';
import {batteries, links} from './upkeep.js';
import {why} from './why.js';

const PAGES = new Map(Object.entries(
  {health, alarms, points, point, holds, latches, settings, audit, batteries, links, slow, devices, cells, rules, why, transactions, timeline, locks}));
const REFRESH_MS = 1000;
const LATE_MS = 3000;
const TYPING_MS = 120;
const TROUBLE_STAYS_MS = 6000;
const UNSEEN_BUTTON = 'The page changed as you pressed, so nothing was done.';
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
  const params = new URLSearchParams(query);
  const search = params.get('search') ?? '';
  const key = PAGES.has(named) ? named : 'health';
  const page = PAGES.get(key);
  const followed = the('#page').contains(document.activeElement) && document.activeElement.getAttribute('href');
  view = {page, name: new URLSearchParams(`name=${name}`).get('name'), params, search, cursors: history.state?.cursors ?? [], memory: {}, followed};
  the('#title').textContent = page.title(view.name, params);
  document.title = `${page.title(view.name, params)} · Rouse`;
  Object.assign(the('#search'), {value: search, hidden: !page.hint, placeholder: page.hint ?? ''});
  the('#page').replaceChildren();
  the('#more').ariaExpanded = false;
  document.querySelectorAll('#pages a').forEach(tab => {
    tab.ariaCurrent = tab.hash === `#${page.section ?? key}` ? 'page' : null;
  });
  refreshIn(0);
}

/** This page's address with these parameters changed. An empty one is left out. */
function address(changes) {
  const query = new URLSearchParams(Object.entries({...Object.fromEntries(view.params), ...changes}).filter(([, value]) => value));
  return location.hash.replace(/\?.*/, '') + (query.size > 0 ? `?${query}` : '');
}

/** Keeps the search in the address and the page of the list in its history entry, so that Back returns to both. */
function look(changes, cursors, inMs) {
  history.replaceState({cursors}, '', address(changes));
  const params = new URLSearchParams(location.hash.split('?')[1]);
  Object.assign(view, {params, search: params.get('search') ?? '', cursors, memory: {}});
  refreshIn(inMs);
}

/** A link that was followed is drawn anew, so the keyboard goes on from its like, or else from the title. */
function restoreFocus() {
  if (view.followed && document.activeElement === document.body) {
    const alike = [...document.querySelectorAll('#page a[aria-current=true]')].find(link => link.getAttribute('href') === view.followed);
    (alike ?? the('#title')).focus();
  }
  view.followed = null;
}

function refreshIn(ms) {
  turn++;
  clearTimeout(timer);
  timer = setTimeout(refresh, ms);
}

function showSignIn() {
  the('#page').replaceChildren();
  view.memory = {};
  closeDialog();
  dropOutcomes();
  hasProvider().then(has => { the('#sign-in-provider').hidden = !has; }, () => refreshIn(LATE_MS));
}

const tryAnother = () => moveOn().then(hasMoved => {
  if (hasMoved) {
    clearLateness();
    refreshIn(0);
  }
});

function clearLateness() {
  clearTimeout(lateTimer);
  lateTimer = null;
}

async function refresh() {
  ['#pages', 'main', '#sign-out', '#node', '#who', '#skip'].forEach(part => { the(part).hidden = !isSignedIn(); });
  the('#sign-in').hidden = isSignedIn();
  if (!isSignedIn()) {
    return showSignIn();
  }
  const [own, {page, memory}] = [turn, view];
  const [status, asked] = [get('status'), serverInUse()];
  lateTimer ??= setTimeout(() => {
    showTrouble(new Unanswered());
    tryAnother();
  }, LATE_MS);
  const shown = status.then(showStatus, failure => {
    if (isPassing(failure) && asked === serverInUse()) {
      tryAnother();
    }
  }).finally(clearLateness);
  try {
    await Promise.all([learnWhoIsSignedIn(), zoneName === null && shown]);
    the('#who').textContent = `${me.name} (${me.roles.join(', ')})`;
    if (performance.now() < memory.freshUntilMs && !the('#page.old, #page .gap')) {
      await status;
    } else {
      const nodes = await page.render({...view, status, address, leafTo: cursors => look({}, cursors, 0)});
      if (own === turn) {
        watchingButtons(() => update(the('#page'), tag('div', {}, nodes)));
        the('#page').classList.remove('old');
        memory.freshUntilMs = performance.now() + (given(page.everyMs, view) ?? 0);
        restoreFocus();
      }
    }
    if (own === turn) {
      say('');
    }
  } catch (failure) {
    if (own === turn) {
      showTrouble(failure);
      if (failure.status === 401) {
        forget();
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
  if (isCutOff) {
    tryAnother();
  }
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

addEventListener('click', event => {
  if (isStrayTap(event)) {
    event.preventDefault();
    event.stopPropagation();
    say(UNSEEN_BUTTON, TROUBLE_STAYS_MS);
  }
}, {capture: true});
the('#page').addEventListener('click', ({target}) => {
  if (target.press && !wasSeen(target)) {
    say(UNSEEN_BUTTON, TROUBLE_STAYS_MS);
  } else if (target.press) {
    troubleStaysUntilMs = 0;
    target.press();
  }
});
the('#page').addEventListener('change', ({target}) => {
  if (target.validity.valid) {
    look({[target.dataset.param]: target.value, last: ''}, [], TYPING_MS);
  }
});
the('#search').addEventListener('input', ({target}) => look({search: target.value.trim()}, [], TYPING_MS));
the('#outcomes').addEventListener('answered', () => {
  view.memory.freshUntilMs = 0;
  refreshIn(0);
});
the('#more').addEventListener('click', ({target}) => { target.ariaExpanded = target.ariaExpanded !== 'true'; });
the('#skip').addEventListener('click', () => the('#title').focus());
the('#sign-in-provider').addEventListener('click', () => attempt(goToProvider));
document.addEventListener('keydown', event => {
  if (event.key === '/' && !event.target.closest('input, dialog') && !the('#search').hidden) {
    event.preventDefault();
    the('#search').focus();
  }
});
the('#sign-in').addEventListener('submit', event => {
  event.preventDefault();
  attempt(() => signIn(the('#token').value.trim()));
  event.target.reset();
});
the('#token-file').addEventListener('change', ({target}) => {
  const [file] = target.files;
  attempt(async () => signIn((await file.slice(0, 5000).text()).trim()));
  target.form.reset();
});
the('#sign-out').addEventListener('click', () => {
  attempt(signOut);
  refreshIn(0);
});
await returnFromProvider().catch(failure => say(failure.message, TROUBLE_STAYS_MS));
document.addEventListener('visibilitychange', () => refreshIn(0));
addEventListener('hashchange', route);
route();
