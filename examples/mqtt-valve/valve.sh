#!/bin/sh
# Plays a radiator valve behind Zigbee2MQTT, at the broker on this port of loopback. Like a real one, it now and then misses a command.
broker="-h 127.0.0.1 -p ${1:?give the port of the broker}"
setpoint=21
# shellcheck disable=SC2086
while :; do
  mosquitto_pub $broker -r -t zigbee2mqtt/bridge/info -m '{"config":{"devices":{"0x01":{"friendly_name":"valve","optimistic":false}}}}' || sleep 1
  mosquitto_pub $broker -t zigbee2mqtt/valve \
    -m "{\"occupied_heating_setpoint\":$setpoint,\"running_state\":\"idle\",\"last_seen\":\"$(date -u +%Y-%m-%dT%H:%M:%SZ)\"}"
  if command=$(mosquitto_sub $broker -t zigbee2mqtt/valve/set -C 1 -W 2 2>/dev/null); then
    setpoint=$(echo "$command" | tr -cd '0-9.')
    echo "the valve is set to $setpoint"
  fi
done
