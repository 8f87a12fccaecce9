// The forms that override and release an output, that take a device out of service, and that change a setpoint or a schedule.

import {latchShown, post} from './api.js';
import {ask, REASON} from './dialog.js';
import {literal, plain, tuple} from './format.js';
import {order, transact} from './outcomes.js';
import {mayOperate, mayUseSafety, myOwner} from './person.js';
import {button} from './presses.js';

const LENGTHS = [['1m', '1 minute'], ['15m', '15 minutes'], ['1h', '1 hour'], ['2h', '2 hours'], ['4h', '4 hours'], ['8h', '8 hours'],
  ['12h', '12 hours'], ['24h', '24 hours'], ['3d', '3 days'], ['7d', '7 days']];

/** A comma is refused, since 1,500 is two different numbers. */
function number(text, {min, max}) {
  const [, sign, whole, fraction = ''] = text.replace('−', '-').match(/^(?:\+|(-))?(?=\.?\d)0*(\d*)(?:(\.\d+)|\.)?$/) ?? [];
  if (whole === undefined) {
    throw new Error('write digits alone, with a point for decimals, such as 21.5.');
  }
  const digits = `${sign ?? ''}${whole || 0}${fraction}`;
  if (Number(digits) < Number(min?.digits) || Number(digits) > Number(max?.digits)) {
    throw new Error(`${digits} is outside that range.`);
  }
  return {digits};
}

const trimmed = ({digits}) => digits.includes('.') ? digits.replace(/\.?0*$/, '') : digits;

export const range = ({min, max, unit}) =>
  [min && `from ${min.digits}`, max && `${min ? 'to' : 'up to'} ${max.digits}`, unit].filter(Boolean).join(' ');

function valueField(type, point) {
  const field = {name: 'value', label: range(point) ? `Value (${range(point)})` : 'Value', value: plain(point.value)};
  if (type === 'boolean') {
    return {...field, value: field.value || 'false', options: [['true', 'true'], ['false', 'false']], read: text => text === 'true'};
  }
  return type === 'number' ? {...field, read: text => number(text, point)} : field;
}

/** What a form was opened on. It commits only while that stands. A leader of release 0.4.0 gives no stamps. */
const stamps = rows => rows.every(row => row.stamp) ? rows.map(row => row.stamp).join(' ') : undefined;

export function overrideButton(point) {
  const name = `${point.device}.${point.point}`;
  return point.role === 'actuator' && mayOperate(point.device) && button('Override', name, () => ask({
    title: `Override ${name}`,
    about: 'This holds the output at the priority manual, above every rule but a safety one. When the time is up, the rules have it again.',
    fields: [valueField(point.type, point), {name: 'length', label: 'For', options: LENGTHS, value: '1h'}, REASON],
    verb: 'Override',
    submit: ({value, length, why}, reopen) => transact(`Override ${name} at ${plain(value, point.unit)} for ${length}`, 'transactions',
      {lines: `hold ${point.device} ${tuple([point.point, value])} for ${length} as ${myOwner()}`, priority: 'manual', why,
        shown: stamps(point.holds.filter(hold => ['manual', 'safety'].includes(hold.priority)))}, reopen),
  }));
}

export function releaseButton({device, point, value, owner, priority, stamp}) {
  const name = `${device}.${point}`;
  const whose = () => owner === myOwner() ? 'your own hold' : `the hold of ${owner ?? 'no owner'}`;
  return mayOperate(device) && (priority !== 'safety' || mayUseSafety(device)) && button('Release', `${name} (${owner}, ${priority})`, () => ask({
    title: `Release ${name}`,
    about: `This ends ${whose()} at ${literal(value)}, of the priority ${priority}. The output falls to the next hold, or to its last command.`,
    fields: [REASON],
    verb: 'Release',
    submit: ({why}, reopen) => transact(`Release ${name}`, 'transactions',
      {lines: `release ${device} ${tuple([point])}${owner ? ` as ${owner}` : ''}`, priority, why, shown: stamps([{stamp}])}, reopen),
  }));
}

/** It names only the latch that was shown. If the output has others, or a newer one, the outcome offers those. */
export function resetButton({device, point, value, txn, rule, owed}) {
  const name = `${device}.${point}`;
  const type = typeof value === 'object' ? 'number' : typeof value;
  const field = valueField(type, {value: null});
  const read = text => {
    const given = (field.read ?? String)(text);
    if (type === 'number' ? trimmed(given) === trimmed(value) : given === value) {
      throw new Error('a reset gives the output another value.');
    }
    return given;
  };
  return !owed && mayOperate(device) && button('Reset', `${name} (${txn})`, () => ask({
    title: `Reset ${name}`,
    about: `${rule ? `The safety rule ${rule}` : 'A safety request'} latched it at ${literal(value)} in ${txn}. Go on only if its cause is gone. `
      + 'Rules that wait for this output then go ahead.',
    fields: [{...field, value: type === 'boolean' ? String(!value) : '', read}, REASON],
    verb: 'Reset',
    submit: ({value: given, why}, reopen) => transact(`Reset ${name} to ${literal(given)}`, 'transactions',
      {lines: `resets ${txn}\nput ${device} ${tuple([point, given])}`, priority: 'manual', why, shown: latchShown()}, reopen),
  }));
}

const SERVICE_HOURS = [['1', '1 hour'], ['8', '8 hours'], ['24', '24 hours'], ['168', '7 days'], ['720', '30 days']];

/** A device that the site's files mark out of service has no button. */
export function serviceButton({name, health, holds, out_of_service: mark, stamp}) {
  const send = (title, body, reopen) => order({title, reopen},
    (isWanted, key) => post('devices/out-of-service', {device: name, shown: stamps([{stamp}]), ...body}, key));
  const held = holds.map(hold => `${tuple([hold.point, hold.value])} by ${hold.owner ?? 'no owner'} (${hold.priority})`);
  return mayOperate(name) && (mark ? button('Put back', name, () => ask({
    title: `Put ${name} back in service`,
    about: 'It is given the commands that it was left out of, so it may move at once. '
      + (held.length > 0 ? `It is held at ${held.join(', ')}. A hold that its owner has released meanwhile ends.` : 'Nothing holds it.'),
    fields: [REASON],
    verb: 'Put back',
    submit: ({why}, reopen) => send(`Put ${name} back in service`, {why}, reopen),
  })) : health !== 'out-of-service' && button('Take out', name, () => ask({
    title: `Take ${name} out of service`,
    about: 'No rule or person can read or command it meanwhile. It returns by itself when the time is up, so this is no lock-out.',
    fields: [{name: 'hours', label: 'For', options: SERVICE_HOURS, value: '8'},
      {name: 'others', label: 'Rules that command it', options: [['wait', 'Wait, unless they say if able'], ['go', 'All go ahead without it']], value: 'wait'},
      REASON],
    verb: 'Take out',
    submit: ({hours, others, why}, reopen) =>
      send(`Take ${name} out of service for ${hours} h`, {for_ms: hours * 3_600_000, leave_out: others === 'go', why}, reopen),
  })));
}

/** The rows of a setting that a request changes. */
function changedBy({except, reset}, {stamp, exceptions = []}) {
  return except ? exceptions.filter(one => one.dates === except) : [{stamp}, ...exceptions.filter(one => reset && !one.declared)];
}

/** The fields' values are those of the request, and `fixed` has the others. */
function settingButton(label, setting, {title, about, fields = [], fixed = {}, told = () => title}) {
  const {name} = setting;
  return mayOperate(name) && button(label, `${name} ${fixed.except ?? ''}`.trim(), () => ask({
    title,
    about,
    fields: [...fields, REASON],
    verb: label,
    submit: (values, reopen) => transact(told(values), 'settings',
      {name, ...fixed, ...values, shown: stamps(changedBy({...fixed, ...values}, setting)),
        shown_exceptions: values.except && setting.stamp ? stamps(setting.exceptions) : undefined}, reopen),
  }));
}

export function settingButtons(setting) {
  const {name, kind, unit, hours, declared} = setting;
  const isSchedule = kind === 'schedule';
  return [
    settingButton('Change', setting, {
      title: `Change ${name}`,
      about: isSchedule ? 'Write a week such as “mon-fri 06:30-18:30, sat 08:00-12:00”, in the site\'s time zone.'
        : `The site's files have ${plain(declared, unit)}. Your value stands until somebody changes or resets it.`,
      fields: [isSchedule ? {name: 'value', label: 'Hours', value: hours} : valueField('number', setting)],
      told: ({value}) => `Set ${name} to ${plain(value, unit)}`,
    }),
    isSchedule && settingButton('Add exception', setting, {
      title: `Add an exception to ${name}`,
      about: 'Give a date such as 2027-03-06, a span such as 2027-03-01..2027-03-05, or 12-25 for every year. It overrides older exceptions on those days.',
      fields: [{name: 'except', label: 'Dates'}, {name: 'value', label: 'Hours (such as 08:00-13:00, or off)', value: 'off'}],
      told: ({except, value}) => `Set ${name} to ${value} on ${except}`,
    }),
    settingButton('Reset', setting, {
      title: `Reset ${name}`,
      about: `It follows the site's files again, which have ${plain(declared, unit)}.`
        + (isSchedule ? ' Every exception that is not in the files is removed.' : ''),
      fixed: {reset: true},
    }),
  ];
}

export const removeExceptionButton = (setting, {dates}) => settingButton('Remove', setting, {
  title: `Remove the exception ${dates} from ${setting.name}`,
  about: 'Those dates follow the week again, or an older exception.',
  fixed: {reset: true, except: dates},
});
