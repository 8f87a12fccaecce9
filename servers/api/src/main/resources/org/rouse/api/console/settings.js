import {range, removeExceptionButton, settingButtons} from './commands.js';
import {badge, searchLink, tag} from './dom.js';
import {plain} from './format.js';
import {list} from './list.js';

const exception = setting => one => tag('div', {class: 'exception'},
  `except ${one.dates}: ${one.hours} `,
  one.overridden_by?.length > 0 && [badge('overridden'), ` on ${one.overridden_by.join(', ')} `],
  one.declared ? '(in the site\'s files)' : removeExceptionButton(setting, one));

export const settingColumns = [
  ['Setting', row => searchLink('audit', row.name, row.name)],
  ['Now', row => row.kind === 'schedule' ? badge(row.value ? 'on' : 'off') : tag('b', {}, plain(row.value, row.unit))],
  ['Range or hours', row => row.kind === 'schedule' ? [row.hours, row.exceptions.map(exception(row))] : range(row)],
  ['', row => !row.gone && settingButtons(row), 'buttons'],
];

export const settings = list({
  title: 'Setpoints and schedules',
  path: 'settings',
  hint: 'Name or kind',
  byName: true,
  columns: () => settingColumns,
  ifEmpty: 'The site has no setpoints or schedules.',
  about: 'A change needs a reason, and outlasts edits of the site. Choose a name to see who changed it.',
});
