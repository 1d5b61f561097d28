openapi: 3.1.0
info:
  title: Sablewire API
  version: 1.0.0
  description: >-
    A 2xx reply to a write means that it is saved. After a 4xx, nothing changed. After a 5xx, the
    outcome is unknown. Names are case-insensitive and fully qualified, with or without the
    trailing dot. Unknown query parameters and JSON members are refused.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: /
security:
  - token: []
paths:
  /v1:
    get:
      operationId: listEndpoints
      summary: List the endpoints of this node
      responses:
        "200":
          description: Every authenticated endpoint
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [endpoints]
                properties:
                  endpoints:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [method, path, query_parameters]
                      properties:
                        method: {type: string}
                        path: {type: string}
                        query_parameters: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones:
    post:
      operationId: createZone
      summary: Create a zone
      description: An account has at most one zone of a name; a second answers 409.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {type: string, examples: [example.com]}
                account:
                  $ref: "#/components/schemas/Identifier"
                  description: Operator only. Created on first use; the default is `operator`.
                status:
                  $ref: "#/components/schemas/ZoneStatus"
                  description: Operator only. The default is `pending`.
                allow_takeover: {$ref: "#/components/schemas/AllowTakeover"}
                settings: {$ref: "#/components/schemas/Settings"}
                primaries: {$ref: "#/components/schemas/Primaries"}
      responses:
        "201": {$ref: "#/components/responses/Zone"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listZones
      summary: List zones in id order
      parameters:
        - {name: name, in: query, schema: {type: string}}
        - {name: build_state, in: query, schema: {$ref: "#/components/schemas/BuildState"}}
        - {name: account, in: query, description: Operator only, schema: {type: string}}
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [zones, next_cursor]
                properties:
                  zones: {type: array, items: {$ref: "#/components/schemas/Zone"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}:
    parameters:
      - $ref: "#/components/parameters/Id"
    get:
      operationId: getZone
      summary: Read a zone and its build state
      responses:
        "200": {$ref: "#/components/responses/Zone"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: updateZone
      summary: Change the status or settings
      description: Making a zone active or suspended turns the domain's previous owner into `moved`.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                status: {$ref: "#/components/schemas/ZoneStatus", description: Operator only}
                allow_takeover: {$ref: "#/components/schemas/AllowTakeover"}
                settings: {$ref: "#/components/schemas/Settings"}
                primaries: {$ref: "#/components/schemas/Primaries"}
      responses:
        "200": {$ref: "#/components/responses/Zone"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteZone
      summary: Delete a zone
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/rrsets:
    parameters:
      - $ref: "#/components/parameters/Id"
    patch:
      operationId: patchRRsets
      summary: Replace or delete whole RRsets atomically
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [rrsets]
              properties:
                rrsets: {$ref: "#/components/schemas/RRsetPatches"}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listRRsets
      summary: List RRsets in canonical order, without the apex SOA and NS
      parameters:
        - {name: name, in: query, schema: {type: string}}
        - {name: type, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rrsets, version, next_cursor]
                properties:
                  rrsets: {type: array, items: {$ref: "#/components/schemas/RRset"}}
                  version: {$ref: "#/components/schemas/Version"}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/zonefile:
    parameters:
      - $ref: "#/components/parameters/Id"
    put:
      operationId: importZoneFile
      summary: Replace all records with those of an RFC 1035 zone file
      parameters:
        - name: apex
          in: query
          description: With `import`, the file's apex SOA and NS become settings.
          schema: {type: string, enum: [skip, import]}
        - name: dry_run
          in: query
          description: Validates the file and counts the changes, but saves nothing.
          schema: {type: boolean}
        - name: allow_lossy
          in: query
          description: Accepts records that cannot be served as the file means them, which otherwise answer 422.
          schema: {type: boolean}
        - name: allow_mass_deletion
          in: query
          description: Confirms an import that removes most RRsets, which otherwise answers 409.
          schema: {type: boolean}
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Deadline"
        - name: Prefer
          in: header
          description: With `respond-async`, answers 202 once the file is loaded.
          schema: {type: string}
      requestBody:
        required: true
        content:
          text/dns:
            schema: {type: string}
      responses:
        "200":
          description: The import is saved, unless it is a dry run
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ImportResult"}
        "202":
          description: The file is loaded, but not yet saved
          content:
            application/json:
              schema: {type: object, required: [import_id], properties: {import_id: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: exportZoneFile
      summary: Stream the zone as an RFC 1035 zone file
      responses:
        "200":
          description: The zone file
          content:
            text/dns:
              schema: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/history:
    parameters:
      - $ref: "#/components/parameters/Id"
    get:
      operationId: listHistory
      summary: List a zone's retained changes, oldest first, also after its deletion
      description: >-
        With `name` or `type`, a change has only its matching RRsets, and is left out if it lists none.
        A page may be empty before the last.
      parameters:
        - {name: name, in: query, schema: {type: string}}
        - {name: type, in: query, schema: {type: string}}
        - {name: since_version, in: query, description: Only later changes, schema: {type: integer, format: int64, minimum: 0}}
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [changes, next_cursor]
                properties:
                  changes: {type: array, items: {$ref: "#/components/schemas/HistoryChange"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/revert:
    parameters:
      - $ref: "#/components/parameters/Id"
    post:
      operationId: revertZone
      summary: Save the records of an earlier version as a new version
      description: Settings and the status stay. Answers 409 if those records are no longer known.
      parameters:
        - name: allow_mass_deletion
          in: query
          description: Confirms a revert that removes most RRsets, which otherwise answers 409.
          schema: {type: boolean}
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [version]
              properties:
                version: {$ref: "#/components/schemas/Version"}
                allow_mass_deletion: {type: boolean, description: The same as the query parameter}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/imports:
    get:
      operationId: listOpenImports
      summary: List the oldest 100 running imports, rollbacks and reverts of each shard (operator only)
      responses:
        "200":
          description: The jobs, oldest first
          content:
            application/json:
              schema:
                type: object
                required: [imports]
                properties:
                  imports: {type: array, items: {$ref: "#/components/schemas/ImportJob"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/imports:
    parameters:
      - $ref: "#/components/parameters/Id"
    get:
      operationId: listImports
      summary: List the zone's newest 100 imports and large rollbacks of the last 24 hours
      responses:
        "200":
          description: The jobs, newest first
          content:
            application/json:
              schema:
                type: object
                required: [imports]
                properties:
                  imports: {type: array, items: {$ref: "#/components/schemas/ImportJob"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/imports/{import_id}:
    parameters:
      - $ref: "#/components/parameters/Id"
      - {name: import_id, in: path, required: true, schema: {type: string}}
    get:
      operationId: getImport
      summary: Get the state of an import
      responses:
        "200":
          description: The job
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ImportJob"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelImport
      summary: Cancel an import; answers 409 after its commit
      responses:
        "200":
          description: The job, which is cancelled or had failed
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ImportJob"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/aliases:
    parameters:
      - $ref: "#/components/parameters/Id"
    get:
      operationId: listAliases
      summary: List up to 100 ALIAS records, with what the root edge nodes answer for them
      parameters:
        - {name: name, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [aliases, next_cursor]
                properties:
                  aliases:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, target, a, aaaa]
                      properties:
                        name: {type: string}
                        target: {type: string}
                        a: {$ref: "#/components/schemas/AliasAnswer"}
                        aaaa: {$ref: "#/components/schemas/AliasAnswer"}
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/dnssec:
    parameters:
      - $ref: "#/components/parameters/Id"
    get:
      operationId: getDnssec
      summary: Show the DNSSEC state and the public keys
      responses:
        "200": {$ref: "#/components/responses/Dnssec"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/dnssec/rollover:
    parameters:
      - $ref: "#/components/parameters/Id"
    post:
      operationId: startKeyRollover
      summary: Start to replace the ZSK or the KSK
      description: Answers 409 unless the state is `signed`.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [key]
              properties:
                key: {type: string, enum: [zsk, ksk]}
      responses:
        "200": {$ref: "#/components/responses/Dnssec"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/dnssec/confirm-ds:
    parameters:
      - $ref: "#/components/parameters/Id"
    post:
      operationId: confirmDs
      summary: State the parent's DS records, so that a KSK rollover or a switch-off continues
      description: >-
        Answers 409 unless the state is `awaiting_ds` and the parent has the new DS, or `awaiting_ds_removal` and it has none.
        The deployment's resolver, if it has one, overrides the stated records. Otherwise a signed, hosted parent must agree with them.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [ds]
              properties:
                ds: {type: array, maxItems: 64, items: {type: string}, description: RDATA in zone file syntax}
      responses:
        "200": {$ref: "#/components/responses/Dnssec"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/rollback:
    parameters:
      - $ref: "#/components/parameters/Id"
    post:
      operationId: rollBackZone
      summary: Return to the records before an import or the zone's deletion
      description: A deleted zone returns with a new id.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - name: Prefer
          in: header
          description: With `respond-async`, a rollback that needs an image answers 202.
          schema: {type: string}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [version]
              properties:
                version: {$ref: "#/components/schemas/Version", description: That of a rollback point}
                skip_record_ids:
                  type: boolean
                  description: Restores the records without their Cloudflare ids, comments and tags.
      responses:
        "200": {$ref: "#/components/responses/Zone"}
        "202":
          description: The rollback runs as an import job
          content:
            application/json:
              schema: {type: object, required: [import_id], properties: {import_id: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domains/{name}/rollback-points:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: listRollbackPoints
      summary: List the imports and zone deletions that can be rolled back
      responses:
        "200":
          description: The newest 1,000, newest first
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rollback_points]
                properties:
                  rollback_points:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [zone_id, account, version, kind, replaced_at, expires_at]
                      properties:
                        zone_id: {type: string}
                        account: {type: string}
                        version: {$ref: "#/components/schemas/Version"}
                        kind: {type: string, enum: [import, delete_zone]}
                        replaced_at: {type: string, format: date-time}
                        expires_at: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/rebuild:
    parameters:
      - $ref: "#/components/parameters/Id"
    post:
      operationId: rebuildZone
      summary: Request a full build
      description: The returned change is `in_sync` when the build has finished.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Deadline"
      responses:
        "202": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/transfer:
    parameters:
      - $ref: "#/components/parameters/Id"
    post:
      operationId: transferZone
      summary: Refresh a secondary zone now
      description: The zone's `transfer` shows the outcome later. A zone without primaries answers 409.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                full: {type: boolean, description: "Takes the primary's zone by AXFR, whatever its serial"}
      responses:
        "202": {$ref: "#/components/responses/Zone"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/explain:
    parameters:
      - $ref: "#/components/parameters/Id"
    post:
      operationId: explainChange
      summary: Validate a change and report its scope and edge keys, without saving it
      parameters:
        - $ref: "#/components/parameters/IfMatch"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Exactly one of `rrsets`; `status` and `settings`; `rebuild`; `delete`.
              additionalProperties: false
              properties:
                rrsets: {$ref: "#/components/schemas/RRsetPatches"}
                status: {$ref: "#/components/schemas/ZoneStatus"}
                settings: {$ref: "#/components/schemas/Settings"}
                allow_takeover: {$ref: "#/components/schemas/AllowTakeover"}
                rebuild: {type: boolean}
                delete: {type: boolean}
      responses:
        "200":
          description: What a build of this change alone would do
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/changes/{version}:
    parameters:
      - $ref: "#/components/parameters/Id"
      - {name: version, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: getChangeStatus
      summary: Read or await the propagation of a change, also after the zone is deleted
      parameters:
        - name: wait_ms
          in: query
          description: Wait this long, at most 10 minutes, for the status `in_sync`.
          schema: {type: integer, minimum: 0, default: 0}
      responses:
        "200":
          description: "`in_sync` once every reachable edge node, and at least one, serves the change"
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [status, edges_in_sync, edges_total, edges_unreachable]
                properties:
                  status: {$ref: "#/components/schemas/BuildState"}
                  edges_in_sync: {type: integer}
                  edges_total: {type: integer}
                  edges_unreachable: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/zones/{id}/builds:
    parameters:
      - $ref: "#/components/parameters/Id"
    get:
      operationId: listBuilds
      summary: List recent builds, newest first, also after the zone is deleted
      parameters:
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: The retained builds. A full build is listed when it ends.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [builds]
                properties:
                  builds: {type: array, items: {$ref: "#/components/schemas/Build"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domains/{name}/accept-history:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: acceptHistory
      summary: Let the database overwrite the edge after a forked history (operator)
      description: Answers 409 unless the history has forked. The domain need not be flagged yet.
      responses:
        "202": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accept-history:
    post:
      operationId: acceptAllHistories
      summary: Accept every forked history in one page of the edge's domains (operator)
      description: Repeat it with each next_cursor until that is null. Other domains do not change.
      parameters:
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "202":
          description: The domains of this page whose full build is requested
          content:
            application/json:
              schema:
                type: object
                required: [domains, next_cursor]
                properties:
                  domains: {type: array, items: {type: string}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Read the figures of the operations page (operator)
      responses:
        "200":
          description: The cluster as this API node sees it
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sites/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    delete:
      operationId: retireSite
      summary: Stop counting an edge node that will not return (operator)
      description: Answers 409 for a root and for a node that is still connected.
      responses:
        "200":
          description: No root reports the node any more
          content:
            application/json:
              schema:
                type: object
                required: [name]
                properties:
                  name: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sites/{name}/drain:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: drainSite
      summary: Make an edge node fail /ready while it keeps answering DNS (operator)
      responses:
        "200": {$ref: "#/components/responses/DrainState"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: undrainSite
      summary: End the drain of an edge node (operator)
      responses:
        "200": {$ref: "#/components/responses/DrainState"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accounts:
    post:
      operationId: createAccount
      summary: Create an account (operator)
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Account"}
      responses:
        "201":
          description: The account
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listAccounts
      summary: List accounts in name order (operator)
      parameters:
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [accounts, next_cursor]
                properties:
                  accounts: {type: array, items: {$ref: "#/components/schemas/Account"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accounts/{account}:
    parameters:
      - $ref: "#/components/parameters/Account"
    get:
      operationId: getAccount
      summary: Read an account's limits and usage
      responses:
        "200": {$ref: "#/components/responses/AccountState"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: updateAccount
      summary: Limit or suspend an account, on every node within 5 seconds (operator)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                suspended: {type: boolean}
                limits: {$ref: "#/components/schemas/AccountLimits"}
      responses:
        "200": {$ref: "#/components/responses/AccountState"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accounts/{account}/tokens:
    parameters:
      - $ref: "#/components/parameters/Account"
    post:
      operationId: createToken
      summary: Create a token, and the account if necessary (operator)
      description: Only this reply contains `token`.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                description: {type: string, maxLength: 256}
                read_only: {type: boolean, description: Allows only GET requests}
                zone_ids: {$ref: "#/components/schemas/ScopeZoneIds"}
                names: {$ref: "#/components/schemas/ScopeNames"}
                types: {$ref: "#/components/schemas/ScopeTypes"}
                expires_at: {type: string, format: date-time}
      responses:
        "201": {$ref: "#/components/responses/Credential"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listTokens
      summary: List an account's tokens (operator)
      parameters:
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tokens, next_cursor]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Credential"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accounts/{account}/tokens/{id}:
    parameters:
      - $ref: "#/components/parameters/Account"
      - $ref: "#/components/parameters/Id"
    delete:
      operationId: revokeToken
      summary: Revoke a token on every node within 5 seconds (operator)
      responses:
        "200": {$ref: "#/components/responses/Credential"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accounts/{account}/tsig-keys:
    parameters:
      - $ref: "#/components/parameters/Account"
    post:
      operationId: createTsigKey
      summary: Create a TSIG key, and the account if necessary (operator)
      description: Only this reply contains `secret`.
      requestBody: {$ref: "#/components/requestBodies/NewTsigKey"}
      responses:
        "201": {$ref: "#/components/responses/Credential"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listTsigKeys
      summary: List an account's TSIG keys (operator)
      parameters:
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tsig_keys, next_cursor]
                properties:
                  tsig_keys: {type: array, items: {$ref: "#/components/schemas/Credential"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accounts/{account}/tsig-keys/{id}:
    parameters:
      - $ref: "#/components/parameters/Account"
      - $ref: "#/components/parameters/Id"
    delete:
      operationId: revokeTsigKey
      summary: Revoke a TSIG key on every node within 5 seconds (operator)
      responses:
        "200": {$ref: "#/components/responses/Credential"}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The operator token or an account token}
  parameters:
    Id: {name: id, in: path, required: true, schema: {type: string}}
    Account: {name: account, in: path, required: true, schema: {type: string}}
    Cursor:
      name: cursor
      in: query
      description: The `next_cursor` of the previous page
      schema: {type: string}
    Limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
    IfMatch:
      name: If-Match
      in: header
      description: A version. Answers 412 if this zone changed after it.
      schema: {type: string}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Copies of a request with this key are saved once. Preferably a version 7 UUID.
      schema: {type: string, minLength: 1, maxLength: 255}
    Deadline:
      name: Sablewire-Deadline
      in: header
      description: Unix time in milliseconds after which the write cannot commit.
      schema: {type: integer, format: int64, minimum: 0}
  requestBodies:
    NewTsigKey:
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              description: {type: string, maxLength: 256}
              zone_ids: {$ref: "#/components/schemas/ScopeZoneIds"}
              names: {$ref: "#/components/schemas/ScopeNames"}
              types: {$ref: "#/components/schemas/ScopeTypes"}
              transfer_only: {type: boolean, description: Allows only zone transfers and SOA queries}
              name: {type: string, description: "The name of a partner's key. Default: the id"}
              algorithm: {$ref: "#/components/schemas/TsigAlgorithm"}
              secret: {type: string, contentEncoding: base64, description: "16 to 256 bytes. Default: a new secret"}
  responses:
    DrainState:
      description: The node has stored the state
      content:
        application/json:
          schema:
            type: object
            required: [name, drained]
            properties:
              name: {type: string}
              drained: {type: boolean}
    Problem:
      description: >-
        RFC 9457 problem details. 400 malformed, 401 no valid token, 403 not allowed, over a quota or suspended, 404 not
        found, 408 slow body, 409 conflict, 412 If-Match failed, 413 too large, 422 invalid, 429
        overloaded or over a rate, 5xx outcome unknown.
      content:
        application/problem+json:
          schema:
            type: object
            required: [type, title, status, detail]
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              detail: {type: string}
    Version:
      description: The write is saved
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [version]
            properties:
              version: {$ref: "#/components/schemas/Version"}
    Zone:
      description: The zone. In the reply to a write, `build.state` is always `pending`.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Zone"}
    Dnssec:
      description: The zone's DNSSEC state
      content:
        application/json:
          schema:
            type: object
            required: [state, ds, dnskeys, version]
            properties:
              state:
                type: string
                enum: ["off", signed, zsk_publishing, zsk_retiring, ksk_publishing, awaiting_ds, ksk_retiring, awaiting_ds_removal, disabling, presigned]
              ds: {type: array, items: {type: string}, description: The RDATA of the records that the parent should have}
              dnskeys: {type: array, items: {type: string}, description: The RDATA of the zone's own keys}
              due_at: {type: [string, "null"], format: date-time, description: "The end of the state's wait, once every edge node serves the state. In `presigned`, the first expiration of an apex signature"}
              version: {$ref: "#/components/schemas/Version"}
    AccountState:
      description: The account's limits and usage
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [name, suspended, limits, usage]
            properties:
              name: {$ref: "#/components/schemas/Identifier"}
              suspended: {type: boolean}
              limits: {$ref: "#/components/schemas/AccountLimits"}
              usage:
                type: object
                additionalProperties: false
                required: [zones, records]
                properties:
                  zones: {type: integer}
                  records: {type: integer}
                  uncounted_zones:
                    type: integer
                    description: Zones of an earlier release that `records` does not include yet. Absent if none.
    Credential:
      description: The token or TSIG key
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Credential"}
  schemas:
    ImportResult:
      type: object
      required: [version, record_count, skipped]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        start_version: {type: integer, format: int64, description: The edits after this version were kept}
        record_count: {type: integer, format: int64}
        dry_run: {type: boolean}
        rrsets:
          type: object
          properties:
            added: {type: integer, format: int64}
            changed: {type: integer, format: int64}
            removed: {type: integer, format: int64}
            unchanged: {type: integer, format: int64}
        mass_deletion: {type: boolean, description: Whether it needs `allow_mass_deletion`}
        skipped: {type: array, items: {type: object}}
        warning_count: {type: integer, format: int64}
        warnings: {type: array, items: {type: object}}
        kept_edit_count: {type: integer, format: int64, description: RRsets that edits addressed during the import}
        kept_settings: {type: array, items: {type: string}, description: Settings of the file that edits had set}
        conflict_count: {type: integer, format: int64}
        conflicts:
          type: array
          description: The first 100 names that kept their records, because an edit contradicts the file.
          items: {type: object, properties: {name: {type: string}, reason: {type: string}}}
    ImportJob:
      type: object
      required: [import_id, zone_id, zone_name, state, progress, created_at]
      properties:
        import_id: {type: string}
        zone_id: {type: string}
        zone_name: {type: string}
        state: {type: string, enum: [staging, committed, cancelled, failed]}
        phase: {type: string, enum: [reading, loading, distributing, committing]}
        progress: {type: number, minimum: 0, maximum: 1}
        created_at: {type: string, format: date-time}
        version: {$ref: "#/components/schemas/Version"}
        kept_edit_count: {type: integer, format: int64}
        result: {$ref: "#/components/schemas/ImportResult"}
        error: {type: object, properties: {status: {type: integer}, detail: {type: string}}}
    Version: {type: integer, format: int64, description: The version of the zone's domain}
    NextCursor:
      type: [string, "null"]
      description: Null on the last page. An earlier page may be short or empty.
    Identifier: {type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9._@:+-]{0,127}$"}
    Seconds: {type: [integer, "null"], minimum: 0, maximum: 2147483647}
    ZoneStatus: {type: string, enum: [pending, active, suspended, moved]}
    AllowTakeover:
      type: boolean
      description: >-
        Confirms that the zone becomes active or suspended at or below another account's active or
        suspended zone. Without it, such a request answers 409.
    BuildState: {type: string, enum: [in_sync, pending, delayed, failed]}
    Scope: {type: string, enum: [names, names_and_metadata, apex_and_metadata, full, purge]}
    Settings:
      type: object
      description: A write sets the given members; null restores the default.
      properties:
        min_ttl: {$ref: "#/components/schemas/Seconds"}
        flatten_cnames: {type: [boolean, "null"]}
        dnssec: {type: [boolean, "null"], description: "After false, the zone stays signed until its DS has left the parent and the caches."}
        nameservers: {type: [array, "null"], minItems: 1, maxItems: 32, items: {type: string}}
        ns_ttl: {$ref: "#/components/schemas/Seconds"}
        soa_mname: {type: [string, "null"]}
        soa_rname: {type: [string, "null"]}
        soa_ttl: {$ref: "#/components/schemas/Seconds"}
        soa_refresh: {$ref: "#/components/schemas/Seconds"}
        soa_retry: {$ref: "#/components/schemas/Seconds"}
        soa_expire: {$ref: "#/components/schemas/Seconds"}
        soa_minimum: {$ref: "#/components/schemas/Seconds"}
        soa_serial: {type: [integer, "null"], minimum: 0, maximum: 4294967295}
        notify_targets: {type: [array, "null"], maxItems: 16, items: {type: string}}
        description: {type: [string, "null"], maxLength: 1024}
    Primaries:
      type: [array, "null"]
      maxItems: 16
      description: Makes the zone a secondary, whose records, SOA and NS are read-only (409). An empty list or null makes it a primary.
      items:
        type: object
        additionalProperties: false
        required: [address]
        properties:
          address: {type: string, examples: ["ns.example.net:53"]}
          tsig:
            type: object
            additionalProperties: false
            required: [name]
            properties:
              name: {type: string}
              algorithm: {type: string, enum: [hmac-sha1, hmac-sha224, hmac-sha256, hmac-sha384, hmac-sha512], default: hmac-sha256}
              secret: {type: string, writeOnly: true, description: "16 to 256 bytes in base64. Required in a request, and in no reply"}
    Zone:
      type: object
      additionalProperties: false
      required: [id, name, account, status, version, settings, build]
      properties:
        id: {type: string}
        name: {type: string}
        account: {type: string}
        status: {$ref: "#/components/schemas/ZoneStatus"}
        version: {$ref: "#/components/schemas/Version"}
        settings: {$ref: "#/components/schemas/Settings"}
        primaries: {$ref: "#/components/schemas/Primaries"}
        transfer:
          type: object
          description: Only in a secondary zone. In the reply to a write, the times and the error are null.
          additionalProperties: false
          required: [serial, last_success_at, last_error, expires_at, expired]
          properties:
            serial: {type: [integer, "null"], description: Null until the first transfer}
            last_success_at: {type: [string, "null"], format: date-time, description: When a primary last had this serial}
            last_error: {type: [string, "null"], description: Null unless the last refresh failed}
            expires_at: {type: [string, "null"], format: date-time}
            expired: {type: boolean}
        build:
          type: object
          additionalProperties: false
          required: [state, reason, progress]
          properties:
            state: {$ref: "#/components/schemas/BuildState"}
            reason: {type: [string, "null"]}
            progress: {type: number, minimum: 0, maximum: 1}
    AliasAnswer:
      type: object
      additionalProperties: false
      required: [state, addresses, error, last_success_at]
      properties:
        state: {enum: [ok, stale, failed], description: "`stale` serves the last good answer, and `failed` SERVFAIL"}
        addresses: {type: array, items: {type: string}}
        error: {type: [string, "null"]}
        last_success_at: {type: [string, "null"], format: date-time}
    RRset:
      type: object
      additionalProperties: false
      required: [name, type, ttl, records]
      properties:
        name: {type: string, examples: [www.example.com]}
        type: {type: string, examples: [A, TYPE65280]}
        ttl: {type: integer, minimum: 0, maximum: 2147483647}
        records:
          type: array
          minItems: 1
          description: RDATA in zone file syntax, with fully qualified names
          items: {type: string, examples: [192.0.2.1]}
    RRsetValue:
      type: [object, "null"]
      description: Null if the RRset does not exist
      additionalProperties: false
      required: [ttl, records]
      properties:
        ttl: {type: integer}
        records: {type: array, items: {type: string}}
    HistoryChange:
      type: object
      additionalProperties: false
      required: [version, time, kind, actor, rrsets, counts, settings, status, restored_version]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        time: {type: string, format: date-time}
        kind:
          type: string
          enum: [create_zone, edit_records, update_settings, update_status, import, rollback, revert, rebuild,
            delete_zone, restore, accept_history, unknown]
        actor:
          type: object
          additionalProperties: false
          required: [credential_id, address, interface]
          properties:
            credential_id:
              type: [string, "null"]
              description: The id of a token or TSIG key, `operator`, or a database role
            address: {type: [string, "null"], description: The peer of the client's connection}
            interface: {type: string, enum: [http, cloudflare, rfc2136, sql, transfer, system, unknown]}
        rrsets:
          type: [array, "null"]
          description: The RRsets that differ; null if they are not listed, as for a large import
          items:
            type: object
            additionalProperties: false
            required: [name, type, before, after]
            properties:
              name: {type: string}
              type: {type: string}
              before: {$ref: "#/components/schemas/RRsetValue"}
              after: {$ref: "#/components/schemas/RRsetValue"}
        has_more_rrsets:
          type: boolean
          description: Present if the next page repeats this change, an edit above 8 MiB, with its further RRsets
        counts:
          type: [object, "null"]
          description: The RRsets of a change that does not list them, if known
          additionalProperties: false
          required: [added, changed, removed]
          properties:
            added: {type: integer, format: int64}
            changed: {type: integer, format: int64}
            removed: {type: integer, format: int64}
        settings:
          type: object
          description: The settings that differ, by name
          additionalProperties: {type: object, required: [before, after]}
        status:
          type: [object, "null"]
          additionalProperties: false
          required: [before, after]
          properties:
            before: {type: [string, "null"]}
            after: {$ref: "#/components/schemas/ZoneStatus"}
        restored_version:
          type: [integer, "null"]
          format: int64
          description: The version whose records a revert or a rollback has restored
    RRsetUpdate:
      type: object
      additionalProperties: false
      required: [name, type, ttl, records]
      properties:
        name: {$ref: "#/components/schemas/RRset/properties/name"}
        type: {$ref: "#/components/schemas/RRset/properties/type"}
        ttl: {$ref: "#/components/schemas/RRset/properties/ttl"}
        records: {$ref: "#/components/schemas/RRset/properties/records"}
        keep_ttl: {type: boolean, description: An existing RRset keeps its TTL}
        keep_records: {type: boolean, description: An existing RRset also keeps its records}
    RRsetDeletion:
      type: object
      additionalProperties: false
      required: [name, type, delete]
      properties:
        name: {type: string}
        type: {type: string}
        delete: {const: true}
    RRsetPatches:
      type: array
      minItems: 1
      maxItems: 10000
      items:
        oneOf:
          - $ref: "#/components/schemas/RRsetUpdate"
          - $ref: "#/components/schemas/RRsetDeletion"
    Build:
      type: object
      additionalProperties: false
      required: [scope, reason, from_version, to_version, event_count, rows_read, keys_written, changed_at, built_at, applied_at]
      properties:
        applied_at:
          type: [string, "null"]
          format: date-time
          description: When the root that answers applied the build's last batch; null for a build of an earlier release
        built_at:
          type: [string, "null"]
          format: date-time
          description: When the builder finished the build's last batch; null for a build of release b055e2c
        changed_at:
          type: [string, "null"]
          format: date-time
          description: When `to_version` was written; null after the change retention
        scope: {$ref: "#/components/schemas/Scope"}
        reason: {type: string}
        from_version: {type: integer, format: int64}
        to_version: {type: integer, format: int64}
        event_count: {type: integer, format: int64}
        rows_read: {type: integer, format: int64}
        keys_written: {type: integer, format: int64}
    Explanation:
      type: object
      additionalProperties: false
      required: [scope, reason, version, keys_written, keys]
      properties:
        scope: {$ref: "#/components/schemas/Scope"}
        reason: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        keys_written: {type: integer}
        keys:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [kind, name, action, key, value]
            properties:
              kind: {type: string, enum: [domain, metadata, name, zone]}
              name: {type: string}
              action: {type: string, enum: [put, delete, delete_range, unchanged]}
              key: {type: string, description: Hex}
              value: {type: [string, "null"], description: Hex; set for a put}
    Account:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: "#/components/schemas/Identifier"}
    AccountLimits:
      type: object
      additionalProperties: false
      description: A limit of null is none. A write sets the given members.
      properties:
        zones: {type: [integer, "null"], minimum: 0}
        records: {type: [integer, "null"], minimum: 0}
        requests_per_second: {type: [integer, "null"], minimum: 1}
    ScopeZoneIds:
      type: array
      minItems: 1
      maxItems: 100
      items: {type: string}
      description: The only zones that the credential reaches. Absent for all.
    ScopeNames:
      type: array
      minItems: 1
      maxItems: 100
      items: {type: string}
      description: The only names that it writes, each exact or `*.` and a suffix. Absent for all.
    ScopeTypes:
      type: array
      minItems: 1
      maxItems: 100
      items: {type: string}
      description: The only record types that it writes. Absent for all.
    Credential:
      type: object
      additionalProperties: false
      required: [id, account, description, created_at]
      properties:
        id: {type: string}
        account: {type: string}
        description: {type: string}
        created_at: {type: string, format: date-time}
        read_only: {type: boolean}
        zone_ids: {$ref: "#/components/schemas/ScopeZoneIds"}
        names: {$ref: "#/components/schemas/ScopeNames"}
        types: {$ref: "#/components/schemas/ScopeTypes"}
        transfer_only: {type: boolean}
        expires_at: {type: string, format: date-time}
        token: {type: string}
        name: {type: string, description: The name of a TSIG key}
        algorithm: {$ref: "#/components/schemas/TsigAlgorithm"}
        secret: {type: string, contentEncoding: base64}
    TsigAlgorithm: {enum: [hmac-sha1, hmac-sha224, hmac-sha256, hmac-sha384, hmac-sha512], default: hmac-sha256}
    Cluster:
      type: object
      additionalProperties: false
      required: [api_node, stages, propagation, builds_by_scope, partitions, edges]
      properties:
        api_node: {type: string}
        stages:
          type: array
          description: For how long changes have waited at each stage, in their order
          items:
            type: object
            additionalProperties: false
            required: [stage, state, waiting_ms, detail]
            properties:
              stage: {type: string, enum: [database, change_log, builders, edge_nodes]}
              state: {type: string, enum: [ok, stalled, unknown]}
              waiting_ms: {type: integer, format: int64}
              detail: {type: string}
        propagation:
          type: object
          additionalProperties: false
          required: [window_seconds, sample_count, p50_ms, p90_ms, p99_ms, max_ms, last_sample_age_ms]
          properties:
            window_seconds: {type: integer}
            sample_count: {type: integer}
            p50_ms: {type: [number, "null"]}
            p90_ms: {type: [number, "null"]}
            p99_ms: {type: [number, "null"]}
            max_ms: {type: [number, "null"]}
            last_sample_age_ms: {type: [integer, "null"], format: int64}
        builds_by_scope: {type: object, additionalProperties: {type: integer, format: int64}}
        partitions:
          type: [array, "null"]
          description: Null if Kafka does not answer
          items:
            type: object
            additionalProperties: false
            required: [partition, lag, waiting_ms, builder]
            properties:
              partition: {type: integer}
              lag: {type: integer, format: int64}
              waiting_ms: {type: [integer, "null"], format: int64}
              builder: {type: [string, "null"]}
        edges:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, parent, position, lag_ms, data_age_ms, reachable, drained, serving]
            properties:
              name: {type: string}
              parent: {type: [string, "null"]}
              position: {type: integer, format: int64}
              lag_ms: {type: integer, format: int64}
              data_age_ms: {type: [integer, "null"], format: int64, description: Time since the node was last known to be current.}
              reachable: {type: boolean}
              drained: {type: boolean}
              serving: {type: boolean}
