// Stands in for an air handler's BACnet controller, on loopback. All of its BACnet is @bacnet-js/client's.
// Usage: node controller.js [PORT [VALUE]]    With a value, it loses power just as that is written.
const { default: Client, ApplicationTag: Tag, ErrorClass, ErrorCode, ObjectType, PropertyIdentifier: Property } = require('@bacnet-js/client');

const WHOLE = 0xffffffff;
const ANY_DEVICE = 4194303;
const NO_SEGMENTS = 3;

class Controller {
  // An object has a type, instance, name and value, and perhaps units. One with `slots` is commandable.
  constructor(port, number, objects) {
    this.number = number;
    this.objects = [{ type: ObjectType.DEVICE, instance: number, name: `AHU ${number}` }, ...objects];
    this.client = new Client({ port, interface: '127.0.0.1', broadcastAddress: '127.0.0.1', reuseAddr: false });
    this.client.on('whoIs', ({ header }) => this.client.iAmResponse(header.sender, number, NO_SEGMENTS, 0));
    for (const service of ['readProperty', 'readPropertyMultiple', 'writeProperty', 'subscribeCov']) {
      this.client.on(service, (request) => this[service](request, request.header.sender));
    }
  }

  sense(object, value) {
    object.value = value;
    this.notify(object);
  }

  notify(object) {
    const values = [Property.PRESENT_VALUE, Property.STATUS_FLAGS].map((id) => ({ property: { id, index: WHOLE }, value: this.read(object, id) }));
    for (const { sender, process } of object.subscribers?.values() ?? []) {
      this.client.unconfirmedCOVNotification(sender, process, this.number, object, 0, values);
    }
  }

  find(id) {
    return this.objects.find((object) => object.type === id.type && [object.instance, ANY_DEVICE].includes(id.instance));
  }

  read(id, property) {
    const object = this.find(id);
    const type = [ObjectType.BINARY_INPUT, ObjectType.BINARY_OUTPUT].includes(id.type) ? Tag.ENUMERATED : Tag.REAL;
    const one = (tag, value) => (value === undefined ? undefined : [{ type: tag, value }]);
    switch (object && property) {
      case Property.OBJECT_NAME: return one(Tag.CHARACTER_STRING, object.name);
      case Property.MAX_APDU_LENGTH_ACCEPTED: return one(Tag.UNSIGNED_INTEGER, 1476);
      case Property.OBJECT_LIST: return this.objects.map((value) => ({ type: Tag.OBJECTIDENTIFIER, value }));
      case Property.UNITS: return one(Tag.ENUMERATED, object.units);
      case Property.PRESENT_VALUE: return one(type, presentValue(object));
      case Property.STATUS_FLAGS: return one(Tag.BIT_STRING, { bitsUsed: 4, value: [0] });
      case Property.PRIORITY_ARRAY: return object.slots?.map((value) => ({ type: value === null ? Tag.NULL : type, value }));
      default: return undefined;
    }
  }

  error(id) {
    return this.find(id)
      ? { type: 'BacnetError', errorClass: ErrorClass.PROPERTY, errorCode: ErrorCode.UNKNOWN_PROPERTY }
      : { type: 'BacnetError', errorClass: ErrorClass.OBJECT, errorCode: ErrorCode.UNKNOWN_OBJECT };
  }

  fail(request, id) {
    const { errorClass, errorCode } = this.error(id);
    this.client.errorResponse(request.header.sender, request.service, request.invokeId, errorClass, errorCode);
  }

  readProperty(request, sender) {
    const { objectId, property } = request.payload;
    const value = this.read(objectId, property.id);
    if (!value) return this.fail(request, objectId);
    this.client.readPropertyResponse(sender, request.invokeId, objectId, property, value);
  }

  readPropertyMultiple(request, sender) {
    this.client.readPropertyMultipleResponse(sender, request.invokeId, request.payload.properties.map(({ objectId, properties }) => ({
      objectId,
      values: properties.map((property) => ({ property, value: this.read(objectId, property.id) ?? [{ value: this.error(objectId) }] })),
    })));
  }

  writeProperty(request, sender) {
    const { objectId, value: { priority, value: [{ value }] } } = request.payload;
    const object = this.find(objectId);
    if (!object?.slots) return this.fail(request, objectId);
    object.slots[priority - 1] = value;
    console.log(`${object.name}: slot ${priority} is ${value}, and it stands at ${presentValue(object)}`);
    this.client.simpleAckResponse(sender, request.service, request.invokeId);
  }

  subscribeCov(request, sender) {
    const { monitoredObjectId, subscriberProcessId: process } = request.payload;
    const object = this.find(monitoredObjectId);
    if (!object) return this.fail(request, monitoredObjectId);
    (object.subscribers ??= new Map()).set(`${sender.address} ${process}`, { sender, process });
    this.client.simpleAckResponse(sender, request.service, request.invokeId);
    this.notify(object);
  }
}

function presentValue(object) {
  return object.slots?.find((value) => value !== null) ?? object.value;
}

module.exports = { Controller, ObjectType };

if (require.main === module) {
  const port = Number(process.argv[2] ?? 7701);
  const { client } = new Controller(port, 1001, [
    { type: ObjectType.ANALOG_OUTPUT, instance: 1, name: 'speed', value: 0, units: 98, slots: Array(16).fill(null) },
    { type: ObjectType.BINARY_OUTPUT, instance: 1, name: 'run', value: 0, slots: Array(16).fill(null) },
    { type: ObjectType.BINARY_INPUT, instance: 1, name: 'ready', value: 1 },
    { type: ObjectType.ANALOG_INPUT, instance: 1, name: 'amps', value: 3.7, units: 3 },
  ]);
  client.prependListener('writeProperty', ({ payload }) => payload.value.value[0].value === Number(process.argv[3]) && process.exit(1));
  client.on('listening', () => console.log(`controller 1001 listens on 127.0.0.1:${port}`));
}
