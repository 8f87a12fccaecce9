openapi: 3.0.3
info:
  title: Rouse
  version: "1"
  description: >
    All-or-nothing transactions over store bags and wireless devices. Any coordinator answers for the whole cluster.
    Only a 200 names a transaction's outcome. After anything else, or a lost connection, send the same request again.
    Every write may carry a reason of up to 1,000 characters, for the audit: as `why` in its JSON body, or percent-encoded in the header `Rouse-Why`.
    A transaction that a person sends should have the header `Rouse-By-Hand`, with any value. It is then in the audit even with no reason.
  license: {name: Apache-2.0}
servers:
  - url: http://127.0.0.1:7400
security:
  - token: []
paths:
  /v1/transactions:
    post:
      operationId: submit
      summary: Run a transaction and wait for its outcome. Needs the role operator.
      description: With the query parameter `key` (and `deadline_ms`, `priority`), the body is the bare lines instead.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Transaction"}}}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        "409": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: lookUp
      summary: The answer for a key, without waiting.
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
        - {name: building, in: query, description: Every building is asked unless one is named., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        "202":
          description: It is still running, and its outcome is `unknown`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bags/{bag}:
    get:
      operationId: readBag
      summary: The tuples of a store bag, or what the log knows of a device's. It wakes no device.
      parameters:
        - {name: bag, in: path, required: true, description: Its slashes may be encoded or not., schema: {type: string}}
        - {name: pattern, in: query, example: '("ppm", > 1000)', schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: The tuples that fit, oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Bag"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/bags:
    get:
      operationId: dumpBags
      summary: Every store bag of a building. Needs the role admin.
      parameters:
        - {name: building, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The bags.
          content: {application/json: {schema: {$ref: "#/components/schemas/Bags"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/outcomes:
    get:
      operationId: watch
      summary: Outcomes as they are decided, as server-sent events.
      parameters:
        - {name: building, in: query, schema: {type: string}}
        - {name: Last-Event-ID, in: header, description: The last id that was read., schema: {type: string}}
      responses:
        "200":
          description: Events named `outcome` (an Answer without parts), `missed`, `position`, `progress` and `error`. Each has an id.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: status
      summary: Coordinators, buildings and alarms.
      responses:
        "200":
          description: What this node could learn within about a second.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: history
      summary: One page of a building's past decisions, newest first.
      parameters:
        - {name: building, in: query, required: true, schema: {type: string}}
        - {name: name, in: query, description: "A rule, template, key, transaction, bag, zone or token.", schema: {type: string}}
        - {name: since, in: query, schema: {type: string, format: date-time}}
        - {name: until, in: query, schema: {type: string, format: date-time}}
        - {name: limit, in: query, description: "A page has at most 1,000.", schema: {type: integer}}
        - {name: before, in: query, description: From the page before., schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The page. There are more unless "before" is 0. "missed" counts decisions that no member which answered has.
          content:
            application/json:
              schema:
                type: object
                properties:
                  decisions: {type: array, items: {$ref: "#/components/schemas/Answer"}}
                  before: {type: integer, format: int64}
                  missed: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/actions:
    get:
      operationId: actions
      summary: What the holders of tokens did besides transactions, newest first.
      parameters:
        - {name: building, in: query, description: Only what was done in this one., schema: {type: string}}
        - {name: name, in: query, description: "A token, a kind of action, or its subject, template or zone.", schema: {type: string}}
        - {name: since, in: query, schema: {type: string, format: date-time}}
        - {name: until, in: query, schema: {type: string, format: date-time}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200000, default: 50}}
      responses:
        "200":
          description: The actions.
          content: {application/json: {schema: {$ref: "#/components/schemas/Actions"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      operationId: audit
      summary: One page of the audit, which has people's actions, alarms and safety firings.
      parameters:
        - {name: building, in: query, description: Only the records of this one., schema: {type: string}}
        - {name: name, in: query, description: "A building, zone, device, rule, template, token, key, alarm, or kind of action or alarm.", schema: {type: string}}
        - {name: kind, in: query, schema: {type: string, enum: [action, transaction, firing, alarm]}}
        - {name: since, in: query, schema: {type: string, format: date-time}}
        - {name: until, in: query, description: Records of this very time are left out., schema: {type: string, format: date-time}}
        - {name: limit, in: query, description: "A page may have fewer, or more of one time.", schema: {type: integer, minimum: 1, maximum: 5000, default: 100}}
        - {name: first, in: query, schema: {type: string, enum: [oldest, newest], default: oldest}}
      responses:
        "200":
          description: The page. There are more unless "next" is null, even if it is empty.
          content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/trends:
    get:
      operationId: trends
      summary: One page of what a point has shown, or all of a device's.
      parameters:
        - {name: name, in: query, required: true, description: "A device, or a point such as b01/lab-1/co2.ppm or b01/lab-1/co2.health.", schema: {type: string}}
        - {name: since, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: until, in: query, description: Rows of this very time are left out. Else now., schema: {type: string, format: date-time}}
        - {name: every_ms, in: query, description: "A row for each interval of this multiple of 100 ms, from since on. Else one for each change.", schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The page. There are more unless "next" is null.
          content: {application/json: {schema: {$ref: "#/components/schemas/Trends"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/why:
    get:
      operationId: why
      summary: Why a rule, device, bag or recent transaction is as it is. It wakes no device.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The explanation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices:
    get:
      operationId: listDevices
      summary: Devices by name, with their health and tuples. It wakes none.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {$ref: "#/components/parameters/After"}
        - {name: changed_within_ms, in: query, description: Only those that may have changed so recently., schema: {type: integer, minimum: 1, maximum: 86400000}}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Devices"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds:
    get:
      operationId: listHolds
      summary: Active holds by device, each device's most urgent first. The limit counts devices.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {$ref: "#/components/parameters/After"}
        - {name: owed, in: query, description: Also those that commits have yet to make after then., schema: {type: integer, minimum: 1, maximum: 1}}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Holds"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/latches:
    get:
      operationId: listLatches
      summary: The safety puts that latch outputs, by device, each device's oldest first. The limit counts devices.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {$ref: "#/components/parameters/After"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Latches"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rules:
    get:
      operationId: listRules
      summary: Rules by name.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {$ref: "#/components/parameters/After"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/settings:
    get:
      operationId: listSettings
      summary: Setpoints and schedules by name.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Under"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changeSetting
      summary: Change a setpoint or a schedule, as a transaction. A value that it does not take aborts with nok. Needs the role operator.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SettingChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/locks:
    get:
      operationId: listLocks
      summary: What is held or pending now, oldest first.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Locks"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/batteries:
    get:
      operationId: listBatteries
      summary: Batteries, worst first, by an estimate from the parts and samples of the last day or two.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {name: due_within_ms, in: query, description: "Only those that are low or due so soon. They come in order of name, and take after.", schema: {type: integer, format: int64, minimum: 1}}
        - {$ref: "#/components/parameters/After"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Batteries"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/links:
    get:
      operationId: listLinks
      summary: Radio links, those of silent devices first and then those that lose the most frames.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Links"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/slow:
    get:
      operationId: listSlow
      summary: The rules, rooms or templates with the longest mean waits of the last day or two.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {name: by, in: query, description: What each row stands for., schema: {type: string, enum: [rule, room, template], default: rule}}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Slow"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/zones:
    get:
      operationId: listZones
      summary: The zones and devices directly under a zone, by name. Without one, the buildings.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {$ref: "#/components/parameters/Under"}
        - {$ref: "#/components/parameters/After"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Zones"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/points:
    get:
      operationId: listPoints
      summary: Points, by device and then by name. It wakes no device.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
        - {$ref: "#/components/parameters/Under"}
        - {name: after, in: query, description: The last device of the page before., schema: {type: string, maxLength: 500}}
        - {name: point, in: query, description: Only points of this name., schema: {type: string, maxLength: 500}}
        - {name: after_point, in: query, description: The last point of the page before., schema: {type: string, maxLength: 500}}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Points"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells:
    get:
      operationId: listCells
      summary: Cells, those without a gateway first and then the busiest.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cells"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/timelines:
    get:
      operationId: listTimelines
      summary: The latest transactions that called a device, newest first and without parts.
      parameters:
        - {$ref: "#/components/parameters/Search"}
        - {$ref: "#/components/parameters/OnlyBuilding"}
        - {$ref: "#/components/parameters/Rows"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Timelines"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/timelines/{txn}:
    get:
      operationId: getTimeline
      summary: When the leaders took or heard each step of each part of a recent transaction.
      parameters:
        - {name: txn, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/WholeTimeline"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/waits:
    get:
      operationId: getWaits
      summary: The waits of the last five minutes, in all and for each five seconds.
      parameters:
        - {$ref: "#/components/parameters/OnlyBuilding"}
      responses:
        "200":
          description: What the leaders that answered know.
          content: {application/json: {schema: {$ref: "#/components/schemas/Waits"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rules/disable:
    post:
      operationId: disableRule
      summary: Keep a rule or template from firing for for_ms; without it, let it fire again. Needs the role admin.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [rule], properties: {rule: {type: string}, for_ms: {type: integer, format: int64}, why: {type: string}}}
      responses:
        "200":
          description: The rules that it names.
          content: {application/json: {schema: {type: object, properties: {rules: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alarms/acknowledge:
    post:
      operationId: acknowledgeAlarm
      summary: Acknowledge an alarm. It closes, or stays open and marked while its cause lasts. Needs the role operator.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [building, id], properties: {building: {type: string}, id: {type: string}, shown: {$ref: "#/components/schemas/AlarmShown"}, why: {type: string}}}
      responses:
        "200":
          description: The shard has recorded it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Named"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alarms/shelve:
    post:
      operationId: shelveAlarm
      summary: Keep the alarms of this one's kind and subject from calling anybody, for up to 31 days. Needs the role operator.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [building, id, for_ms, why]
              properties: {building: {type: string}, id: {type: string}, shown: {$ref: "#/components/schemas/AlarmShown"}, for_ms: {type: integer, format: int64}, why: {type: string}}
      responses:
        "200":
          description: The shard has recorded it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Named"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alarms/unshelve:
    post:
      operationId: unshelveAlarm
      summary: End an alarm's shelving. Needs the role operator.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [building, id], properties: {building: {type: string}, id: {type: string}, shown: {$ref: "#/components/schemas/AlarmShown"}, why: {type: string}}}
      responses:
        "200":
          description: The shard has recorded it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Named"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/hand-back:
    post:
      operationId: handBack
      summary: Have overridden wired equipment written what is commanded. Needs the role operator.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [device]
              properties:
                device: {type: string}
                old_gateway_is_off: {type: boolean, description: Vouches that the gateway which it was moved from no longer runs.}
                why: {type: string}
      responses:
        "200":
          description: If it was overridden, its gateway has been sent the order, once. Its health shows whether the override ended.
          content: {application/json: {schema: {type: object, required: [was_overridden], properties: {was_overridden: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/out-of-service:
    post:
      operationId: outOfService
      summary: Take a device out of service for for_ms, up to 90 days; without it, put it back. Needs the role operator.
      description: A device that a safety rule uses can be taken out only by an admin, or by a token that may use the priority safety there.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [device]
              properties:
                device: {type: string}
                for_ms: {type: integer, format: int64}
                leave_out: {type: boolean, description: "Its commands count as ending in `if able`."}
                shown: {type: string, description: "The device's stamp. The order is refused if that is no longer so."}
                why: {type: string, description: Needed with for_ms.}
      responses:
        "200":
          description: The shard has recorded it. The facts say how the device stands, with its holds and what it is owed.
          content: {application/json: {schema: {type: object, required: [facts], properties: {facts: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      operationId: backUp
      summary: Take a backup. 503 means that it was disturbed; ask again. Needs the role admin.
      responses:
        "200":
          description: The file.
          content: {application/gzip: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: restore
      summary: Put a backup's site and bags in force, and leave its buildings paused. Needs the role admin.
      parameters:
        - {name: Rouse-Stages-At-Once, in: header, schema: {type: boolean}, description: "Accepts a backup from before cluster version 5 that uses then. It shows waiting stages as done, so they move at once at the resume."}
      requestBody:
        required: true
        content: {application/gzip: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: Those of the buildings that are paused.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pauses"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pause:
    post:
      operationId: pause
      summary: Start a new epoch in a building, and leave it paused. Needs the role admin.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [building, why], properties: {building: {type: string}, why: {type: string}}}
      responses:
        "200":
          description: Those of the buildings that are paused.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pauses"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/compare:
    post:
      operationId: compare
      summary: Start or follow the comparison of paused buildings with their devices. Ask until none is waiting. Needs the role admin.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {building: {type: string}, afresh: {type: boolean}}}
      responses:
        "200":
          description: Those of the buildings that are paused.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pauses"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/resume:
    post:
      operationId: resume
      summary: End a pause. Every device takes the store's values, whatever was found. Needs the role admin.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [building, epoch], properties: {building: {type: string}, epoch: {type: integer}, why: {type: string}}}
      responses:
        "200":
          description: Those of the buildings that are paused.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pauses"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unit:
    get:
      operationId: getUnit
      summary: Which unit is a device now.
      parameters:
        - {name: device, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The unit that is the device now, from 1.
          content: {application/json: {schema: {type: object, properties: {unit: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: replaceUnit
      summary: Make a later unit the device, and shut out all before it. Needs the role admin.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [device, unit], properties: {device: {type: string}, unit: {type: integer, minimum: 2, maximum: 10000}, disarm: {type: array, maxItems: 1000, items: {type: string}}, why: {type: string}}}
      responses:
        "200":
          description: The unit that is the device now, from 1.
          content: {application/json: {schema: {type: object, properties: {unit: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/site:
    put:
      operationId: applySite
      summary: Make these files the site. Needs the role admin.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}
      responses:
        "200":
          description: Every shard has installed it.
          content: {application/json: {schema: {$ref: "#/components/schemas/AppliedSite"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/site/versions:
    get:
      operationId: siteVersions
      summary: Who changed the site, when and why.
      responses:
        "200":
          description: The versions that are kept, oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/SiteVersions"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/site/versions/{version}:
    get:
      operationId: siteSource
      summary: The files of one version. Needs the role admin.
      parameters:
        - {name: version, in: path, required: true, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The files.
          content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/site/versions/{version}/plans:
    get:
      operationId: sitePlans
      summary: What the buildings run of the version in force, as `rouse plan` reads it. Needs the role admin.
      parameters:
        - {name: version, in: path, required: true, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The compiled site, in the catalog's own format. It is empty while release 0.4.0 leads the catalog.
          content: {application/json: {schema: {type: object, properties: {plans: {type: string, format: byte}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/site/versions/{version}/points:
    get:
      operationId: sitePoints
      summary: The points.csv of one version, as its only file.
      parameters:
        - {name: version, in: path, required: true, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The files.
          content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/me:
    get:
      operationId: me
      summary: The token or session that this request is made with.
      responses:
        "200":
          description: The token, without its secret.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-in:
    get:
      operationId: describeSignIn
      summary: Whether this coordinator has an OpenID provider.
      security: []
      responses:
        "200":
          description: The answer.
          content: {application/json: {schema: {type: object, properties: {available: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-in/start:
    post:
      operationId: startSignIn
      summary: Begin a sign-in. The provider must know the redirect_uri.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [redirect_uri], properties: {redirect_uri: {type: string}}}}}
      responses:
        "200":
          description: Send the browser to the url, and keep the verifier secret until it is back.
          content: {application/json: {schema: {type: object, properties: {url: {type: string}, verifier: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-in/finish:
    post:
      operationId: finishSignIn
      summary: Finish a sign-in, at any coordinator.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [redirect_uri, verifier, response]
              properties:
                redirect_uri: {type: string}
                verifier: {type: string}
                response: {type: string, description: The query with which the provider sent the browser back.}
      responses:
        "201":
          description: The session, whose secret is a bearer token.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-out:
    post:
      operationId: signOut
      summary: End the session that this request is made with.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: Every token, without its secret. Needs the role admin.
      responses:
        "200":
          description: The tokens.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Make a token. Needs the role admin.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
      responses:
        "201":
          description: The token with its secret, which is never shown again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    delete:
      operationId: revokeToken
      summary: Revoke a token, or all of a person's sessions. Needs the role admin.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/certificates:
    get:
      operationId: listCertificates
      summary: The newest certificate that the cluster has seen of each coordinator and gateway. Needs the role admin.
      responses:
        "200":
          description: A node's first certificate has generation 0.
          content:
            application/json:
              schema:
                type: object
                properties:
                  certificates:
                    type: array
                    items:
                      type: object
                      properties:
                        node: {type: string}
                        generation: {type: integer}
                        revoked: {type: boolean}
                        state: {type: string, description: "good, expiring, expired or revoked; or unseen, if the node has not connected to this coordinator since that started."}
                        expires: {type: string, format: date-time, nullable: true}
        default: {$ref: "#/components/responses/Error"}
  /v1/certificates/{name}:
    parameters:
      - {name: name, in: path, required: true, example: b01/c01/gw, schema: {type: string}}
    delete:
      operationId: revokeCertificate
      summary: Shut out a coordinator or gateway until it has a renewed certificate. Needs the role admin.
      parameters:
        - name: generation
          in: query
          description: How often the authority has renewed it. Without this, every certificate that is dated before now is ended.
          schema: {type: integer, minimum: 0}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/coordinators/{name}:
    parameters:
      - {name: name, in: path, required: true, example: coordinator-4, schema: {type: string}}
    put:
      operationId: addCoordinator
      summary: Let a coordinator in. Replicas then move to it by themselves. Needs the role admin.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeCoordinator
      summary: Start to move a coordinator's replicas away. Needs the role admin.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vouched/{name}:
    parameters:
      - {name: name, in: path, required: true, example: clinic, description: A building., schema: {type: string}}
    put:
      operationId: vouch
      summary: Let this coordinator, the only one at its site, serve a building from its disk with no other witness. If one has shown the disk to be old, this starts a new epoch. Needs the role admin.
      responses:
        "200":
          description: The word is in the audit.
          content:
            application/json:
              schema:
                type: object
                required: [name, paused]
                properties:
                  name: {type: string}
                  paused: {type: boolean, description: The building serves only once it is resumed.}
        default: {$ref: "#/components/responses/Error"}
  /v1/founding:
    put:
      operationId: allowFounding
      summary: Let empty coordinators found a cluster though their file lacks one of the lowest numbers. A coordinator that has a cluster ignores it. Needs the role admin.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/replicas/{count}:
    parameters:
      - {name: count, in: path, required: true, example: 5, description: 3 or 5., schema: {type: integer}}
    put:
      operationId: setReplicas
      summary: Start to give every shard this many replicas. Needs the role admin.
      responses:
        "200":
          description: The change is logged, and replicas move by themselves.
          content:
            application/json:
              schema: {type: object, properties: {replicas: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus.
      responses:
        "200": {description: The text format., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics/points:
    get:
      operationId: pointMetrics
      summary: Every reading and output that is observed now, for Prometheus.
      parameters:
        - {$ref: "#/components/parameters/OnlyBuilding"}
      responses:
        "200":
          description: The gauges rouse_point and rouse_points_up.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /health/live:
    get:
      operationId: live
      summary: Whether this process answers.
      security: []
      responses:
        "200": {description: It does.}
  /health/ready:
    get:
      operationId: ready
      summary: Whether this node reaches a leader.
      security: []
      responses:
        "200": {description: It does.}
        "503": {$ref: "#/components/responses/Unavailable"}
  /openapi.yaml:
    get:
      operationId: describe
      summary: This description.
      security: []
      responses:
        "200": {description: OpenAPI 3., content: {application/yaml: {schema: {type: string}}}}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Search: {name: search, in: query, description: Words that must all occur in a row., schema: {type: string, maxLength: 500}}
    Under: {name: under, in: query, description: "A building, floor, room or device. Only its building is asked.", schema: {type: string, maxLength: 500}}
    OnlyBuilding: {name: building, in: query, schema: {type: string}}
    Rows: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
    After: {name: after, in: query, description: The last name of the page before., schema: {type: string, maxLength: 500}}
  responses:
    Answer:
      description: The transaction's outcome.
      content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
    Done:
      description: The catalog has recorded the change.
      content: {application/json: {schema: {$ref: "#/components/schemas/Named"}}}
    Unavailable:
      description: No answer yet. The request may or may not have taken effect; send it again, to any coordinator.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Error:
      description: The request was turned away.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    TimeUs: {type: integer, format: int64, nullable: true, description: Microseconds since 1970; null if it has not happened.}
    Gathered:
      type: object
      properties:
        now_us: {$ref: "#/components/schemas/TimeUs"}
        missing: {type: array, items: {type: string}, description: The buildings whose leader did not answer in 0.8 s.}
    Listed:
      allOf:
        - {$ref: "#/components/schemas/Gathered"}
        - {type: object, properties: {total: {type: integer, format: int64}, more: {type: boolean}}}
    Devices:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/DeviceRow"}}}}
    DeviceRow:
      type: object
      properties:
        name: {type: string}
        cell: {type: string}
        health: {type: string}
        tuples: {type: array, items: {type: array, items: {}}}
        sampled_us: {$ref: "#/components/schemas/TimeUs"}
        locks: {type: integer, format: int64}
        pending: {type: integer, format: int64}
        hops: {type: integer, format: int64, description: As its gateway has seen them. Zero until it has.}
        loss_percent: {type: integer, format: int64, description: On each hop.}
        slower_percent: {type: integer, format: int64, description: How much longer collisions or slow wake calls make the votes of many devices take.}
        radio_version: {type: integer, format: int64, description: The version of the radio protocol in which it was last heard. Zero until it has been.}
        out_of_service: {type: string, nullable: true, description: "If an operator has taken it out of service: who, and why."}
        stamp: {type: string, nullable: true, description: "For the shown of an order to take it out of service or put it back."}
        out_of_service_until_us: {$ref: "#/components/schemas/TimeUs"}
        never_joined: {type: boolean, description: No unit has been this device yet.}
        unobserved: {type: array, description: The points whose values are only the last that were known or commanded., items: {type: string}}
        ended_holds: {type: array, description: "The timed holds whose time is up, while nothing shows that their outputs have left them.", items: {type: array, items: {}}}
        hardware_id: {type: string, nullable: true, description: "Of its present unit, as in f4:ce:36:00:1a:2b:3c:4d. Null for wired equipment."}
        outputs: {type: array, description: "Each actuator at its hold in force, or else at its tuple.", items: {type: array, items: {}}}
        standing: {type: array, description: Where the actuators of wired equipment were last read to stand. Empty while it does not answer., items: {type: array, items: {}}}
        holds: {type: array, items: {$ref: "#/components/schemas/HoldRow"}}
    Holds:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/HoldRow"}}}}
    HoldRow:
      type: object
      properties:
        device: {type: string}
        point: {type: string}
        value: {}
        priority: {type: string}
        owner: {type: string, nullable: true}
        in_force: {type: boolean, description: No other hold stands above it.}
        pending: {type: boolean, description: Its device has yet to confirm it.}
        stamp: {type: string, nullable: true, description: "For a request's shown."}
        since_us: {$ref: "#/components/schemas/TimeUs"}
        until_us: {$ref: "#/components/schemas/TimeUs"}
    Latches:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/LatchRow"}}}}
    LatchRow:
      type: object
      properties:
        device: {type: string}
        point: {type: string}
        value: {}
        txn: {type: string, description: The safety commit. A request that begins with resets and this id may give the output another value.}
        rule: {type: string, nullable: true, description: Null for a client's put.}
        owed: {type: boolean, description: The put still waits after then.}
    Rules:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/RuleRow"}}}}
    RuleRow:
      type: object
      properties:
        name: {type: string}
        building: {type: string}
        priority: {type: string}
        state: {type: string, enum: [enabled, disabled, throttled, watching]}
        committed: {type: integer, format: int64}
        aborted: {type: integer, format: int64}
        decided_us: {$ref: "#/components/schemas/TimeUs"}
    Settings:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/SettingRow"}}}}
    SettingRow:
      type: object
      properties:
        name: {type: string}
        kind: {type: string, enum: [setpoint, schedule]}
        value: {nullable: true, description: "A setpoint's number, or whether a schedule is on now."}
        declared: {description: "The number or the hours in the site's files."}
        min: {type: number, nullable: true}
        max: {type: number, nullable: true}
        unit: {type: string, nullable: true}
        hours: {type: string, nullable: true}
        exceptions: {type: array, description: Oldest first., items: {$ref: "#/components/schemas/ExceptionalDates"}}
        stamp: {type: string, nullable: true, description: "For a request's shown."}
    ExceptionalDates:
      type: object
      properties:
        stamp: {type: string, nullable: true, description: "For a request's shown."}
        dates: {type: string}
        hours: {type: string}
        declared: {type: boolean, description: "It stands in the site's files, so only an edit removes it."}
        overridden_by: {type: array, description: The dates of up to three newer exceptions that count on some of its days., items: {type: string}}
    SettingChange:
      type: object
      required: [key, name, why]
      properties:
        key: {type: string, description: As for a transaction.}
        name: {type: string}
        why: {type: string}
        value: {description: 'A number, a week such as "mon-fri 06:30-18:30", or with except a day''s hours or "off".'}
        except: {type: string, description: "The dates of an exception, such as 2027-12-24..2027-12-26."}
        shown: {type: string, description: "The stamps of the rows that it changes, parted by spaces. It commits only while those are so."}
        shown_exceptions: {type: string, description: "With shown and a new exception: the stamps of all the schedule's. It is not added over any other."}
        reset: {type: boolean, description: "In place of value: takes back every change and exception that is not in the site's files, or with except only that exception."}
    Locks:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/LockRow"}}}}
    LockRow:
      type: object
      properties:
        bag: {type: string}
        txn: {type: string}
        state: {type: string, enum: [bound, asked, locked, pending, overdue, waiting, left-out]}
        since_us: {$ref: "#/components/schemas/TimeUs"}
    Batteries:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/BatteryRow"}}}}
    BatteryRow:
      type: object
      properties:
        device: {type: string}
        low: {type: boolean}
        estimated_ua: {type: number}
        allowance_ua: {type: number}
        parts: {type: integer, format: int64}
        samples: {type: integer, format: int64}
        counted_s: {type: integer, format: int64}
        drained_by: {type: string, nullable: true}
        drained_share: {type: number}
        fitted: {type: string, nullable: true, description: "Its label battery_fitted, such as 2027-01-05."}
        due: {type: string, nullable: true, description: The day on which a battery that was fitted then should run out.}
    Links:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/LinkRow"}}}}
    LinkRow:
      type: object
      properties:
        device: {type: string}
        cell: {type: string}
        health: {type: string}
        hops: {type: integer, description: Zero for a silent device whose way was never learnt. Its losses then mean nothing.}
        loss_percent: {type: integer, description: On each hop.}
        path_loss_percent: {type: integer, description: Over all its hops.}
    Slow:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/SlowRow"}}}}
    SlowRow:
      type: object
      properties:
        name: {type: string}
        building: {type: string}
        firings: {type: integer, format: int64}
        mean_ms: {type: integer, format: int64}
        worst_ms: {type: integer, format: int64}
        counted_s: {type: integer, format: int64}
        device: {type: string, nullable: true, description: The one that took longest to vote and to act.}
        device_share: {type: number, description: "How much of the waits was that device's own, from 0 to 1."}
        hops: {type: integer}
        loss_percent: {type: integer, description: On each hop.}
        cell: {type: string, nullable: true}
        channel_use: {type: number, description: "How busy that cell's channel is now, from 0 to 1."}
        gateway_delay_ms: {type: integer, description: What that cell's gateway now adds to a wait.}
    Zones:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/ZoneRow"}}}}
    ZoneRow:
      type: object
      properties:
        name: {type: string}
        is_device: {type: boolean}
        devices: {type: integer}
        not_ok: {type: integer, description: How many of its devices have another health than ok.}
        held: {type: integer, description: How many of its devices have a hold.}
    Points:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/PointStateRow"}}}}
    PointStateRow:
      type: object
      properties:
        device: {type: string}
        point: {type: string}
        role: {type: string, enum: [sensor, actuator, event, slot]}
        type: {type: string, enum: [number, boolean, string]}
        min: {type: number, nullable: true}
        max: {type: number, nullable: true}
        unit: {type: string, nullable: true, description: "Its label unit. Null also while this coordinator has yet to read the site's files."}
        value: {nullable: true, description: "A sensor's reading, or an actuator's output in force."}
        base: {nullable: true, description: What a held output falls back to.}
        standing: {nullable: true, description: Where an output of wired equipment was last read to stand.}
        health: {type: string}
        observed: {type: boolean, description: "False while a reading is only the last that was known, and an output only what was last commanded."}
        last_read: {nullable: true, description: "In place of standing, while the equipment is unheard."}
        ended_hold: {nullable: true, description: "The value of a timed hold whose time is up, while nothing shows that the output has left it."}
        as_of_us: {$ref: "#/components/schemas/TimeUs"}
        pending: {type: integer, description: How many commits its device has yet to confirm.}
        holds: {type: array, description: The most urgent first., items: {$ref: "#/components/schemas/HoldRow"}}
    Cells:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/CellRow"}}}}
    CellRow:
      type: object
      properties:
        name: {type: string}
        gateway: {type: string, nullable: true, description: The one that serves it.}
        channel_use: {type: number, description: "From 0 to 1, over the last ten seconds or so."}
        devices: {type: integer}
        spare: {type: boolean, nullable: true, description: Whether its other gateway could take over and serve well. Null if it has no backup.}
        delay_ms: {type: integer, description: What the gateway that serves it adds to a firing.}
    Actions:
      type: object
      properties:
        actions: {type: array, items: {$ref: "#/components/schemas/Action"}}
        missing: {type: array, items: {type: string}, description: "The buildings that are left out because their site is out of reach, and (catalog) if that is."}
        forgotten_until: {type: string, format: date-time, nullable: true, description: Set if some that were asked for may no longer be kept.}
    Action:
      type: object
      properties:
        at: {type: string, format: date-time}
        by: {type: string, nullable: true, description: The name of the token.}
        action: {type: string, description: "Such as acknowledge, disable, enable, pause, resume, restore, apply or create-token."}
        building: {type: string, nullable: true}
        subject: {type: string}
        detail: {type: string, nullable: true}
        why: {type: string, nullable: true}
    Audit:
      type: object
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/AuditRecord"}}
        next: {type: string, format: date-time, nullable: true, description: "The next page's since, or its until if the newest come first."}
        missing: {type: array, items: {type: string}, description: "The buildings, and (catalog), of which the page may lack some."}
    AuditRecord:
      type: object
      required: [at, kind]
      properties:
        at: {type: string, format: date-time}
        kind: {type: string, enum: [action, transaction, firing, alarm]}
        building: {type: string, nullable: true}
        action: {$ref: "#/components/schemas/Action"}
        priority: {type: string, description: Of a decision.}
        decision: {$ref: "#/components/schemas/Answer"}
        may_be_undone: {type: boolean, description: It is of a time whose commits a forced recovery gave up.}
        change: {type: string, description: "What became of the alarm, such as raised, returned or closed."}
        alarm: {$ref: "#/components/schemas/Alarm"}
    Trends:
      type: object
      properties:
        series: {type: array, items: {$ref: "#/components/schemas/TrendSeries"}}
        next: {type: string, format: date-time, nullable: true, description: The next page's since.}
        incomplete: {type: boolean, description: The building's leader lacks some of its trends. It copies them if another member has them.}
        time_zone: {type: string}
    TrendSeries:
      type: object
      properties:
        device: {type: string}
        point: {type: string}
        role: {type: string, enum: [sensor, output, event, health]}
        rows: {type: array, items: {$ref: "#/components/schemas/TrendRow"}, description: "Without every_ms, the first says where the point stood at since, unless it is an event."}
    TrendRow:
      type: object
      properties:
        at: {type: string, format: date-time}
        value: {nullable: true, description: "A string, number or boolean, or null in a gap. Of an interval, the last that was observed in it."}
        instant: {type: boolean, description: Only if true. The value says nothing of the time after it.}
        carried: {type: boolean, description: "Only if true. Nothing was reported at this time: the page begins, or a gap ends."}
        min: {type: number, nullable: true, description: "This and the rest are only of an interval. True counts as 1, and false as 0."}
        mean: {type: number, nullable: true, description: "Weighted by time, over the time that was observed."}
        max: {type: number, nullable: true}
        observed_ms: {type: integer, format: int64}
        samples: {type: integer}
    Timelines:
      allOf:
        - {$ref: "#/components/schemas/Listed"}
        - {type: object, properties: {rows: {type: array, items: {$ref: "#/components/schemas/TimelineRow"}}}}
    Traced:
      type: object
      properties:
        new_leaders: {type: array, items: {type: string}, description: The buildings whose leader took over meanwhile. What came before is left out.}
    WholeTimeline:
      allOf:
        - {$ref: "#/components/schemas/Gathered"}
        - {$ref: "#/components/schemas/Traced"}
        - {$ref: "#/components/schemas/TimelineRow"}
    TimelineRow:
      type: object
      properties:
        txn: {type: string}
        rule: {type: string, nullable: true}
        key: {type: string, nullable: true}
        follows: {type: string, nullable: true}
        outcome: {type: string, nullable: true, description: "Null while undecided, and `unknown` if its home has a new leader and no part shows it."}
        set_off_us: {$ref: "#/components/schemas/TimeUs"}
        reason: {type: string, nullable: true}
        begun_us: {$ref: "#/components/schemas/TimeUs"}
        decided_us: {$ref: "#/components/schemas/TimeUs"}
        done_us: {$ref: "#/components/schemas/TimeUs"}
        part_count: {type: integer, format: int64}
        parts: {type: array, items: {$ref: "#/components/schemas/TimelinePart"}}
        dropped: {type: array, items: {type: string}}
        superseded: {type: array, items: {type: string}}
        left_out: {type: array, items: {type: string}}
        unproven: {type: boolean, description: "A proof has failed, and the way out takes the place of the lines after it."}
        apart: {type: array, items: {type: string}, description: A sentence for each part that did not stand together with a timed hold of its stage.}
    TimelinePart:
      type: object
      properties:
        device: {type: string}
        called_us: {$ref: "#/components/schemas/TimeUs"}
        voted_us: {$ref: "#/components/schemas/TimeUs"}
        voted_in_report: {type: boolean}
        told_us: {$ref: "#/components/schemas/TimeUs"}
        released: {type: boolean}
        later_stage: {type: boolean}
        delivered_us: {$ref: "#/components/schemas/TimeUs"}
        acted_us: {$ref: "#/components/schemas/TimeUs"}
    Waits:
      allOf:
        - {$ref: "#/components/schemas/Gathered"}
        - {$ref: "#/components/schemas/Traced"}
        - {$ref: "#/components/schemas/WaitFigures"}
        - {type: object, properties: {intervals: {type: array, items: {$ref: "#/components/schemas/WaitInterval"}}}}
    WaitInterval:
      allOf:
        - {$ref: "#/components/schemas/WaitFigures"}
        - {type: object, properties: {start_us: {$ref: "#/components/schemas/TimeUs"}}}
    WaitFigures:
      type: object
      properties:
        committed: {type: integer, format: int64}
        aborted: {type: integer, format: int64}
        p50_ms: {type: integer, format: int64, nullable: true, description: Rounded up by at most 5%.}
        p99_ms: {type: integer, format: int64, nullable: true, description: Rounded up by at most 5%.}
    Pauses:
      type: object
      properties:
        lacks:
          type: array
          items: {type: string}
          description: Of a restore, what the backup does not hold.
        paused:
          type: array
          items:
            type: object
            properties:
              building: {type: string}
              epoch: {type: integer}
              by: {type: string}
              why: {type: string}
              since: {type: string, format: date-time}
              agreeing: {type: integer, description: Devices whose actuators and slots hold what the store says.}
              waiting: {type: integer, description: Devices that have yet to answer.}
              findings:
                type: array
                items:
                  type: object
                  properties:
                    device: {type: string}
                    kind: {type: string, enum: [differs, blank, unheard, refuses, held, waiting]}
                    point: {type: string, nullable: true}
                    stored: {type: string, nullable: true, description: "The store's value, as a rule would write it."}
    Transaction:
      type: object
      required: [key, lines]
      properties:
        key: {type: string, minLength: 1, maxLength: 200}
        lines: {type: string, example: "get b01/census (\"count\", ?n)\nput b01/census (\"count\", ?n + 1)"}
        shown: {type: string, description: "With one hold or release line: the stamps of the holds that it bears on, parted by spaces. It commits only while those are so. With resets and one put, an empty text: it commits only while such a latch stands."}
        deadline_ms: {type: integer, minimum: 1, maximum: 25000, default: 5000}
        priority: {type: string, enum: [safety, manual, normal, comfort], default: normal}
        why: {type: string, maxLength: 1000, description: "A reason, for the audit."}
    Answer:
      type: object
      required: [outcome, building, ops]
      properties:
        outcome: {type: string, enum: [committed, aborted, refused, unknown]}
        key: {type: string}
        by: {type: string, description: The name of the token that first sent the key.}
        why: {type: string, description: The reason that came with the key.}
        missing: {type: array, items: {type: string}, description: "Only of a look-up: the buildings that are out of reach, where the key may have another answer."}
        rule: {type: string, description: A firing has this in place of a key.}
        follows: {type: string, description: "In place of both: the commit whose lines after `then` this carries out."}
        was_left_out: {type: boolean, description: "Only if true: this follow-up delivers what that commit left out."}
        way_out: {type: boolean, description: "Only if true. With follows: the lines are those of the else of a proof."}
        building: {type: string}
        txn: {type: string, nullable: true}
        reason: {type: string, nullable: true, description: "nok, unreachable, deadline, budget, failover, invalid, overload, missed, superseded, discarded, unproven or watching."}
        bag: {type: string, nullable: true, description: The bag that is to blame.}
        detail: {type: string, nullable: true}
        vote_age_ms: {type: integer, description: "Only of a commit on sensors' votes: the age of the oldest when it was proposed. If the log let it pass 2,000, a key's answer has the age at the commit."}
        vote_age_unknown: {type: boolean, description: "Only if no running clock timed the votes. vote_age_ms is then 2147483647."}
        may_be_repeat: {type: boolean, description: "Only if true. The rule committed, and its match cannot be told from the one before."}
        may_have_missed: {type: boolean, description: "Only if true. With the reason `missed`: nobody can tell whether there was a match."}
        latched_by: {type: array, items: {type: string}, description: "Only if latches stopped it: safety commits that it did not name, at most 32. To reset them, send the lines again under a new key, after a first line of resets and these ids, parted by commas."}
        unheard: {type: array, items: {type: string}, description: "With either: the devices, or bags of other buildings, that were not heard."}
        begun: {type: string, format: date-time, nullable: true}
        decided: {type: string, format: date-time, nullable: true}
        ops: {type: array, items: {$ref: "#/components/schemas/Op"}}
        parts: {type: array, items: {$ref: "#/components/schemas/Part"}}
    Op:
      type: object
      required: [op, bag]
      properties:
        op: {type: string, enum: [rd, get, put, none, hold, release]}
        stage: {type: integer, description: "How often `then` stands above it, if at all. A way out counts its own stages from 1."}
        way_out: {type: boolean, description: "Only if true: it stands in the else of a proof, and is carried out only if that fails."}
        proof: {type: string, description: "Only of an rd with a stage, which has no tuple: the pattern for which that stage waits."}
        within_ms: {type: integer, format: int64, description: "With proof: how long it waits."}
        to_other_site: {type: boolean, description: "Only if true: a follow-up at that site carries this put out, and gives its tuple an id."}
        bag: {type: string}
        tuple: {$ref: "#/components/schemas/Tuple"}
        id: {type: string}
        priority: {type: string, description: Of a hold or release.}
        owner: {type: string, nullable: true, description: Of a hold or release.}
        for_ms: {type: integer, format: int64, description: Of a timed hold.}
        preempts: {type: boolean, description: Of a release that has no line. A safety put has ended this lower hold.}
        no_vote: {type: boolean, description: "Only of a device over MQTT, which is not asked before a commit."}
        if_able: {type: boolean, description: "Only if true: its line ends in `if able`."}
        left_out: {type: string, description: "With that, the health for which its device was not asked. A follow-up delivers the command later."}
        ends_nothing: {type: boolean, description: Of a release whose owner had no hold at its priority.}
        held_by:
          type: object
          description: The hold that kept the output at another value than the op's, or that keeps it after a release.
          properties:
            owner: {type: string, nullable: true}
            priority: {type: string}
            value: {}
    Part:
      type: object
      required: [device, state]
      properties:
        device: {type: string}
        state: {type: string, enum: [pending, applied, overdue, dropped, superseded, left-out, skipped, unproven]}
        no_vote: {type: boolean, description: "Only of a device over MQTT, which is not asked before a commit."}
        apart: {type: string, description: "Only if the part did not stand together with a timed hold of its stage, or may not have. It says why."}
    Tuple:
      type: array
      description: Strings, booleans and exact decimal numbers.
      items: {}
    Entry:
      type: object
      required: [tuple, id]
      properties:
        tuple: {$ref: "#/components/schemas/Tuple"}
        id: {type: string}
    Bag:
      type: object
      required: [bag, size, entries]
      properties:
        bag: {type: string}
        size: {type: integer, format: int64, description: How many tuples it holds in all.}
        entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        holds: {type: array, description: "Of a device, if it has any. Its entries are the base values.", items: {$ref: "#/components/schemas/HoldRow"}}
        health: {type: string, description: "Of wired equipment, and of a device that an operator has taken out of service."}
        no_vote: {type: boolean, description: "Only of a device over MQTT, which is not asked before a commit."}
        standing: {type: array, description: "Of wired equipment: where its actuators were last read to stand. Empty while it does not answer.", items: {$ref: "#/components/schemas/Tuple"}}
    Bags:
      type: object
      properties:
        bags: {type: array, items: {$ref: "#/components/schemas/Bag"}}
    Status:
      type: object
      properties:
        node: {type: string}
        rejoined: {type: boolean, description: Whether this node has a site and votes in every group that it holds.}
        cut_off: {type: boolean, description: Whether it hears neither most of the coordinators nor any leader. Another may know more.}
        site_version: {type: integer, format: int64}
        cluster_version: {type: integer, description: Which fields the logs may hold. It rises once every coordinator has been upgraded.}
        catalog_leader: {type: string, nullable: true}
        replicas: {type: integer, description: How many each shard is meant to have.}
        failures_to_spare: {type: integer, description: How many more coordinators may fail with every shard going on.}
        coordinators: {type: array, items: {$ref: "#/components/schemas/Coordinator"}}
        buildings: {type: array, items: {$ref: "#/components/schemas/Building"}}
        sites: {type: array, items: {$ref: "#/components/schemas/SiteMargin"}}
        rooms: {type: array, items: {$ref: "#/components/schemas/Room"}}
        former_buildings:
          type: array
          items: {type: string}
          description: Those that only an earlier site had. Each keeps its history, and is among the buildings while it has an alarm to acknowledge.
    SiteMargin:
      type: object
      properties:
        name: {type: string, nullable: true, description: Null for the data centres.}
        failures_to_spare: {type: integer, nullable: true, description: Counting only what this site keeps. Null if it is out of reach.}
    Room:
      type: object
      description: A machine room that the cluster file names.
      properties:
        site: {type: string, nullable: true}
        room: {type: string}
        coordinators: {type: array, items: {type: string}}
        loss_stops: {type: array, nullable: true, items: {type: string}, description: "The buildings that serve now, and would stop if this room were lost. It is null if the room is at a site that is out of reach."}
        loss_stops_catalog: {type: boolean, nullable: true}
    Coordinator:
      type: object
      properties:
        name: {type: string}
        site: {type: string, nullable: true, description: Null in the data centres.}
        room: {type: string, nullable: true}
        up: {type: boolean}
        slow_disk: {type: boolean, description: Its disk is too slow to count as a spare.}
        leaving: {type: boolean}
        replicas: {type: integer}
        leads: {type: integer}
        safe_to_restart: {type: boolean, description: "Whether every shard would go on if this one, and no other, were restarted now."}
        url: {type: string, nullable: true, description: "Where it serves this API, while it is up."}
        release: {type: string, nullable: true, description: "The version of its program, while it is up."}
    Building:
      type: object
      description: Without a leader it has only its name, its place, its members and what it is waiting for.
      properties:
        name: {type: string}
        site: {type: string, nullable: true, description: "The site that keeps it, or null for the data centres."}
        out_of_reach: {type: boolean, description: "It is kept at another site, of which this node hears nothing. It may well be serving there."}
        moving: {type: boolean, description: Some of its members have yet to be replaced by those that it should have.}
        members: {type: array, items: {type: string}}
        leader: {type: string, nullable: true}
        waiting_for: {type: string}
        term: {type: integer, format: int64}
        site_version: {type: integer, format: int64}
        devices: {type: integer}
        joined: {type: integer}
        cells: {type: integer}
        cells_served: {type: integer}
        rules: {type: integer}
        undecided: {type: integer}
        pending_parts: {type: integer}
        committed: {type: integer, format: int64}
        aborted: {type: integer, format: int64}
        time_zone: {type: string}
        radio_versions: {type: object, description: How many devices were last heard in each version of the radio protocol., additionalProperties: {type: integer}}
        gateway_releases: {type: object, description: The version of the program of each gateway that serves it or stands by., additionalProperties: {type: string}}
        health: {type: object, description: How many devices are in each state of health., additionalProperties: {type: integer}}
        alarms: {type: array, items: {$ref: "#/components/schemas/Alarm"}}
        shelvings: {type: array, items: {$ref: "#/components/schemas/Shelving"}}
        routes: {type: array, items: {type: string}, description: Those that this building's alarms can take.}
        blocked_rules: {type: array, items: {$ref: "#/components/schemas/BlockedRule"}}
    BlockedRule:
      type: object
      description: A rule or loop that is due and cannot commit. Unless its priority is comfort, an alarm says so too.
      properties:
        rule: {type: string}
        cause: {type: string}
        since: {type: string, format: date-time, nullable: true}
    Alarm:
      type: object
      properties:
        kind: {type: string}
        subject: {type: string}
        text: {type: string}
        since: {type: string, format: date-time, nullable: true}
        id: {type: string, nullable: true, description: "Such as 3, or c3 for one that clears itself. That kind has none while the cluster is being upgraded."}
        count: {type: integer, format: int64, description: How often it has been raised since it opened.}
        clears_itself: {type: boolean, description: "It closes when its cause ends, whether or not it was acknowledged."}
        active: {type: boolean, description: "Its cause lasts, so an acknowledgement only marks it."}
        unconfirmed: {type: boolean, description: "An earlier leader noticed it, and the present one cannot tell yet whether it lasts."}
        acknowledged: {type: boolean}
        acknowledged_by: {type: string, description: The name of the token. Only of an acknowledged alarm.}
        acknowledged_at: {type: string, format: date-time, description: Only of an acknowledged alarm.}
        severity: {type: string, enum: [critical, high, medium, low]}
        route: {type: string, nullable: true, description: "From alarms.csv, or default. A leader of release 0.3.0 gives none."}
        also_routes: {type: array, items: {type: string}, description: "Of an alarm about a whole cell or building: the other routes of its devices' alarms."}
        escalated_to: {type: string, nullable: true, description: "The route that it has also gone to, since nobody acknowledged it in time."}
        latest_text: {type: string, nullable: true, description: "What its rule's alarm line last gave in the same match, if that is another text."}
        raised_at: {type: string, format: date-time, nullable: true, description: When its cause last began. One that clears itself has only since.}
        shelved: {$ref: "#/components/schemas/Shelving"}
        stamp: {type: string, description: "For an acknowledgement's shown."}
    AlarmShown:
      type: string
      description: "To acknowledge, the alarm's stamp, which changes when a new cause raises it. To shelve or unshelve, its shelving's, or an empty text for none. The order is refused if that is no longer so."
    Shelving:
      type: object
      properties:
        id: {type: string, description: That of the alarm which was shelved. It ends the shelving even after that alarm has closed.}
        stamp: {type: string, description: "For the shown of a shelving or its end."}
        kind: {type: string}
        subject: {type: string}
        by: {type: string}
        why: {type: string}
        until: {type: string, format: date-time, nullable: true}
    Explanation:
      type: object
      properties:
        name: {type: string}
        kind: {type: string, enum: [rule, interlock, device, bag, transaction]}
        facts: {type: array, items: {type: string}}
        items:
          type: array
          items:
            type: object
            properties:
              line: {type: string}
              verdict: {type: string, nullable: true}
              tuples: {type: array, items: {type: string}}
              more_tuples: {type: integer, description: How many of the bag's tuples are left out.}
              changed_by: {type: string, nullable: true}
              doubt: {type: string, nullable: true, description: Why the tuples and the verdict may not be what is so now.}
              age_ms: {type: integer, format: int64}
              held_by: {type: array, items: {type: string}, description: The undecided transactions that have locked tuples in the bag.}
              holds: {type: array, items: {type: string}, description: A sentence for each hold that keeps an output which the line names.}
    Site:
      type: object
      properties:
        files: {type: object, description: "Each file's text, by its name in the site folder.", additionalProperties: {type: string}}
        files_of: {type: integer, format: int64, description: "In place of files: those of this version."}
        why: {type: string, maxLength: 1000}
        base: {type: integer, format: int64, description: "If given, the change is refused unless this version is in force."}
        abandon_holds: {type: boolean, description: Applies it even if that leaves holds which no rule can end or cuts off pending parts.}
        disarm: {type: array, maxItems: 1000, items: {type: string}, description: "The safety rules or templates that it may disarm. Each may be a glob, and * by itself is all."}
        drop_tuples: {type: array, maxItems: 1000, items: {type: string}, description: "The bags and devices whose tuples it may lose, likewise."}
        fire_again: {type: boolean, description: Applies it even if renamed devices make rules fire again for the matches that stand.}
    AppliedSite:
      type: object
      properties:
        version: {type: integer, format: int64}
        changed: {type: boolean}
        buildings: {type: integer}
        devices: {type: integer}
        rules: {type: integer}
        warnings: {type: array, items: {type: string}}
    SiteVersion:
      type: object
      properties:
        version: {type: integer, format: int64}
        at: {type: string, format: date-time}
        who: {type: string}
        why: {type: string}
        rollback_to: {type: integer, format: int64, description: "The version to whose files it went back, or 0 if it is no rollback. Absent from one that was applied before cluster version 6."}
    SiteVersions:
      type: object
      properties:
        versions: {type: array, items: {$ref: "#/components/schemas/SiteVersion"}}
    Token:
      type: object
      required: [name]
      properties:
        name: {type: string}
        role: {type: string, enum: [viewer, operator, admin], default: viewer, description: The highest that it has anywhere.}
        roles: {type: array, items: {type: string}, description: "Such as viewer or operator@b03. If there are any, they take the place of role."}
        expires: {type: string, format: date-time, nullable: true}
        person: {type: boolean, readOnly: true, description: It is a session of somebody who has signed in.}
        owner: {type: string, readOnly: true, description: The owner of its holds.}
        safety: {type: boolean, default: false}
        safety_zones: {type: array, items: {type: string}, nullable: true, readOnly: true, description: "Where it may use the priority safety, in lower case. The empty name is everywhere."}
        secret: {type: string, readOnly: true}
    Tokens:
      type: object
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    Named:
      type: object
      properties:
        name: {type: string}
    Error:
      type: object
      required: [error, message]
      properties:
        error:
          type: string
          enum: [invalid, unauthenticated, forbidden, not_found, wrong_method, conflict, too_large, too_fast, internal, unavailable, out_of_reach]
        message: {type: string}
        mistakes: {type: array, items: {type: string}}
