// The controllers of benchmarks/bacnet. They change their sensors, a few far more often than the rest, and time one change
// after another from its notification until the API shows it.
const { Controller, ObjectType } = require('../examples/bacnet-fan/controller.js');
const { setTimeout: sleep } = require('timers/promises');

const { ports, sensors, actuators, changes, seconds, api, token, hostile } = JSON.parse(require('fs').readFileSync(process.argv[2]));
const some = (count, make) => Array.from({ length: count }, (_, instance) => ({ instance, value: 0, ...make() }));
const plant = ports.map((port, number) => new Controller(port, number, [
  ...some(sensors, () => ({ type: ObjectType.ANALOG_INPUT })),
  ...some(actuators, () => ({ type: ObjectType.ANALOG_OUTPUT, slots: Array(16).fill(null) })),
]));
const sensor = (controller, instance) => controller.objects[1 + instance];
const below = (count, skew = 1) => Math.floor(count * Math.random() ** skew);

async function tuples(controller, pattern) {
  const answer = await fetch(`http://${api}/v1/bags/b/c${controller.number}?limit=1000&pattern=${encodeURIComponent(pattern)}`,
    { headers: { Authorization: `Bearer ${token}` } });
  return (await answer.json()).entries.map((entry) => entry.tuple);
}

async function main() {
  const started = performance.now();
  for (const controller of plant) {
    while ((await tuples(controller, '(_, _)')).length < sensors || !sensor(controller, sensors - 1).subscribers) await sleep(100);
  }
  console.log(`every point is in the store after ${((performance.now() - started) / 1000).toFixed(0)} s`);
  if (hostile) {
    plant.pop().client.removeAllListeners();
    const flooder = plant.pop();
    setInterval(() => some(20, () => flooder.notify(sensor(flooder, 0))), 1);
  }
  const begun = performance.now();
  let made = 0;
  const background = setInterval(() => {
    for (; made < changes * (performance.now() - begun) / 1000; made++) {
      const controller = plant[below(plant.length, 2)];
      controller.sense(sensor(controller, 1 + below(sensors - 1, 2)), made);
    }
  }, 2);
  const waits = [];
  while (performance.now() - begun < seconds * 1000) {
    const controller = plant[below(plant.length)];
    const notified = performance.now();
    controller.sense(sensor(controller, 0), waits.length + 1);
    while (!(await tuples(controller, `("in-0", ${waits.length + 1})`)).length) await sleep(1);
    waits.push(performance.now() - notified);
    await sleep(20);
  }
  clearInterval(background);
  await sleep(3000);
  let wrong = 0;
  for (const controller of plant) {
    const stored = new Map(await tuples(controller, '(_, _)'));
    wrong += some(sensors, () => ({})).filter(({ instance }) => stored.get(`in-${instance}`) !== sensor(controller, instance).value).length;
  }
  waits.sort((a, b) => a - b);
  const at = (share) => waits[Math.floor(share * (waits.length - 1))].toFixed(1);
  console.log(`${waits.length} changes timed: p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, worst ${at(1)} ms; ${wrong} points wrong at the end`);
  process.exit(wrong ? 1 : 0);
}

main();
