# Misleading messages, and lesser mismatches with other systems (mended)

Two trials of 0.4.1 found these. One used it as a controls engineer would. The other compared what it assumes of other systems with what they do.

## Messages

| Showed | Now | Test |
|---|---|---|
| `rouse trend` of a store bag asked "did you mean" that very name. | It says that only devices have trends, and points to the history. | `DailyWorkTest` |
| `rouse history` of a misspelt rule said "Nothing was decided", with exit 0. | An empty answer repeats the name. For a path that is no rule, bag or zone of the site, it suggests one and exits with 1. | `DailyWorkTest` |
| Taking a dead, held damper out of service first offered a `release`, which needs its vote. | That edit's refusal offers `--abandon-holds` first. Every such refusal says that a release is for a device that still answers. | `ReturnedDeviceTest` |
| With a site of one replica, the status said "With 3 replicas of each shard, the cluster can bear NO more failures". | "With 1 to 3 replicas". The table of sites says where. | `PlaceTablesTest` |
| After `rouse replace`, `rouse keys --site` printed the shut-out unit's keys with no warning. | It warns whenever it had to assume the first unit. A folder cannot know of a `replace`. | `CommandLineTest` |

A name with no slash may be a key, a token or a kind of action, which no list has. So a misspelt one still exits with 0.

## Mismatches

| Rouse assumed | Fate |
|---|---|
| With its cache off, a steady Zigbee sensor repeats its field. Aqara's SJCGQ11LM leaves `water_leak` out of its heartbeat. | Unchanged, and in the manual. The field is then really unknown. Taking any message to renew every field would guess. |
| `--bacnet-listen IP` combines with `--bacnet-broadcast`. On Linux that socket gets no broadcasts. | `gateway`, `bacnet` and `discover` warn (`BacnetOptionsTest`). A refusal would keep a gateway from starting after an upgrade, though its controllers may answer directly. |
| A renamed file is on disk. | [Mended earlier](../wired-equipment/renames-are-not-synced.md). |
| Any number suits a BACnet output. | [Mended earlier](../../decisions/wired-equipment/bacnet-writes-are-judged-at-their-commit.md). |
| Groups are in the ID token or user info. Above 200, Entra ID sends only a pointer. | The refusal says so, and what to set (`OpenIdClientTest`). The pointer is not followed. |
| The manual's group names fit Keycloak, which by default sends `/facilities`, and realm roles only in the access token. | The refusal lists the groups that came (`OpenIdClientTest`), and the manual says what to set. |
| `prompt=login` makes a person sign in afresh. | [Mended earlier](old-sign-in-passes-for-fresh.md). |
| User info always answers. | Its refusal no longer stops a sign-in whose ID token has the groups (`OpenIdClientTest`). The next claim then gives the name. |
| A webhook's receiver takes a post each second. Under `Retry-After: 60`, Rouse posted 36 times in 35 s. | It waits the seconds asked for, up to 60 (`WebhookReceiverTest`). A date in that header is ignored. The manual says that Slack needs a relay. |
| The date is right at boot. No unit is ordered after `time-sync.target`. | Unchanged, and in the manual. That target can wait for a time server for ever, so a site whose line is down would not start after a power cut. No commit depends on the date. |

Entra ID, Keycloak, Slack and systemd were not run. The tests use mocks.

The graver mismatches were mended before: [Zigbee and MQTT](../../decisions/wired-equipment/mqtt-reports-go-by-their-time.md), [name look-ups](../wired-equipment/modbus-name-lookup-silences-all.md),
[renewed BACnet writes](../../decisions/wired-equipment/bacnet-writes-are-judged-at-their-commit.md) and [a suspended gateway](../wired-equipment/suspended-gateway-overruns-a-hold.md).
