// The one form that opens over the page. No refresh touches it, so it acts on what it was opened for.

import {note, tag} from './dom.js';

const dialog = document.querySelector('dialog');

export const REASON = {name: 'why', label: 'Reason', maxlength: 1000};

function control({name, options, placeholder = '', maxlength = 500}, value) {
  const element = options
    ? tag('select', {name}, options.map(([key, text]) => tag('option', {value: key}, text)))
    : tag('input', {name, placeholder, maxlength, autocomplete: 'off', autocapitalize: 'off', 'aria-required': true});
  return Object.assign(element, {value});
}

/**
 * Each field has a name, a label, and maybe a first value, options, and `read`, which turns what was typed into a value or throws.
 * `submit` gets the values, and a function that opens the form again as it was.
 */
export function ask(form, typed = {}) {
  const {title, about, fields, verb, submit} = form;
  const mistake = tag('p', {class: 'short', role: 'alert'});
  const cancel = tag('button', {type: 'button'}, 'Cancel');
  const shown = tag('form', {},
    tag('h2', {id: 'dialog-title'}, title),
    note(about),
    fields.map(field => tag('label', {}, field.label, control(field, typed[field.name] ?? field.value ?? ''))),
    mistake,
    tag('div', {class: 'buttons'}, tag('button', {class: 'primary'}, verb), cancel));
  cancel.addEventListener('click', () => dialog.close());
  shown.addEventListener('submit', event => {
    event.preventDefault();
    const entered = Object.fromEntries(new FormData(shown));
    const values = {};
    for (const {name, label, read = text => text} of fields) {
      try {
        if (entered[name].trim() === '') {
          throw new Error('fill this in.');
        }
        values[name] = read(entered[name].trim());
      } catch (failure) {
        mistake.textContent = `${label}: ${failure.message}`;
        return shown.elements[name].focus();
      }
    }
    dialog.close();
    submit(values, () => ask(form, entered));
  });
  dialog.replaceChildren(shown);
  dialog.showModal();
  document.activeElement.select?.();
}

export const closeDialog = () => dialog.close();
