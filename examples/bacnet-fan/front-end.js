// Stands in for an operator's BACnet front end, on loopback. All of its BACnet is @bacnet-js/client's.
// Usage: node front-end.js PORT              Lists the objects of the device at that port.
//        node front-end.js PORT NAME VALUE   Overrides one in an operator's slot, or with null relinquishes that.
//        node front-end.js PORT NAME         Subscribes to one, and prints its changes.
const { default: Client, ApplicationTag: Tag, ObjectType, PropertyIdentifier: Property } = require('@bacnet-js/client');
const { createSocket } = require('dgram');
const { once } = require('events');

const ANY_DEVICE = { type: ObjectType.DEVICE, instance: 4194303 };
const OPERATOR_SLOT = 8;
const FLAGS = ['in-alarm', 'fault', 'overridden', 'out-of-service'];

// The library takes port 0 for BACnet's own.
async function freePort() {
  const socket = createSocket('udp4').bind(0, '127.0.0.1');
  await once(socket, 'listening');
  const { port } = socket.address();
  await once(socket.close(), 'close');
  return port;
}

function print(name, value, flags) {
  console.log([`${name}: ${Number(value.toFixed(3))}`, ...FLAGS.filter((_, bit) => flags.value[0] >> bit & 1)].join(', '));
}

async function main(port, name, value) {
  const device = { address: `127.0.0.1:${port}` };
  const client = new Client({ port: await freePort(), interface: '127.0.0.1', broadcastAddress: '127.0.0.1', apduTimeout: 20000 });
  await once(client, 'listening');
  const read = async (object, property) => (await client.readProperty(device, object, property)).values.map((each) => each.value);
  const objects = new Map();
  for (const object of await read(ANY_DEVICE, Property.OBJECT_LIST)) {
    if (object.type !== ObjectType.DEVICE) objects.set((await read(object, Property.OBJECT_NAME))[0], object);
  }
  if (name === undefined) {
    for (const [each, object] of objects) {
      print(each, ...await read(object, Property.PRESENT_VALUE), ...await read(object, Property.STATUS_FLAGS));
    }
  } else if (!objects.has(name)) {
    throw new Error(`there is no object called ${name}`);
  } else if (value === undefined) {
    client.on('covNotifyUnconfirmed', ({ payload }) => print(name, ...payload.values.map((each) => each.value[0].value)));
    return client.subscribeCov(device, objects.get(name), 1, false, false, 3600);
  } else {
    const tag = value === 'null' ? { type: Tag.NULL, value: null } : { type: Tag.REAL, value: Number(value) };
    await client.writeProperty(device, objects.get(name), Property.PRESENT_VALUE, [tag], { priority: OPERATOR_SLOT });
    console.log('acknowledged');
  }
  process.exit(0);
}

main(...process.argv.slice(2)).catch((error) => {
  console.error(error.message);
  process.exit(1);
});
