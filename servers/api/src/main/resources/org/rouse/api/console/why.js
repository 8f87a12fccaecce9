import {get} from './api.js';
import {badge, card, link, note, searchLink, tag} from './dom.js';
import {ago, count, inZone} from './format.js';
import {table} from './table.js';

export const why = {
  title: name => name,
  async render({name}) {
    const answer = await get('why', {name});
    return [
      card(`Why this ${answer.kind} is as it is`,
        answer.facts.map(fact => tag('p', {class: 'summary'}, inZone(fact))),
        answer.kind === 'transaction' && tag('p', {class: 'summary'}, 'Timeline: ', link('timeline', name)),
        answer.kind !== 'transaction' && tag('p', {class: 'summary'}, searchLink('transactions', name, 'Its transactions')),
        table([
          [answer.kind === 'device' || answer.kind === 'bag' ? 'Bag' : 'Line', item => item.line, 'code'],
          ['', item => item.doubt ? badge(item.verdict && `${item.verdict}, as last known`, 'warn') : badge(item.verdict)],
          ['The bag holds', item => [item.tuples.join(' '), item.more_tuples > 0 && ` and ${count(item.more_tuples)} more`,
            (item.holds ?? []).map(hold => tag('div', {}, `but ${hold}`)), item.doubt && note(`In doubt: ${item.doubt}.`)], 'code'],
          ['Last changed', item => item.changed_by && `${ago(0, item.age_ms * 1000)} by ${item.changed_by}`],
          ['Locked by', item => item.held_by.map(txn => [link('why', txn), ' '])],
        ], answer.items, 'Only the lines of a commit are kept.')),
    ];
  },
};
