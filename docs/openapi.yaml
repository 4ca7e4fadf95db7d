openapi: 3.1.0
info:
  title: Recant
  version: "1"
  description: >-
    A record store that keeps every change, knows who made it, and can undo a bad job. api.md gives the roles,
    limits and retry rules. A request with an unknown field or parameter is refused. A reply may gain fields.
servers:
  - url: http://127.0.0.1:7400
    description: The first node of a local cluster
security:
  - token: []

paths:
  /v1/records/{key}:
    parameters: [{$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: getRecord
      tags: [records]
      summary: Read a record
      parameters:
        - $ref: "#/components/parameters/as_of"
        - $ref: "#/components/parameters/turn_ms"
        - $ref: "#/components/parameters/declined_turn"
        - $ref: "#/components/parameters/only_fields"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        default: {$ref: "#/components/responses/failure"}
    put:
      operationId: putRecord
      tags: [records]
      summary: Create or replace a record
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Put"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
        default: {$ref: "#/components/responses/failure"}
    patch:
      operationId: patchRecord
      tags: [records]
      summary: Change some fields of a record
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Patch"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
        default: {$ref: "#/components/responses/failure"}
    delete:
      operationId: deleteRecord
      tags: [records]
      summary: Delete a record
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Delete"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/write:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: write
      tags: [records]
      summary: Apply a batch, each item on its own
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/transact:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: transact
      tags: [records]
      summary: Apply all the writes or none
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Transaction"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/read:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: read
      tags: [records]
      summary: Read keys from one snapshot
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Read"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Records"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/records:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: scan
      tags: [records]
      summary: List records in key order
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/after_key"
        - $ref: "#/components/parameters/through_key"
        - $ref: "#/components/parameters/as_of"
        - $ref: "#/components/parameters/permit"
        - $ref: "#/components/parameters/only_fields"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Records"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/query:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: query
      tags: [records]
      summary: Find records through an index, by value and then by key
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Records"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/indexes:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: listIndexes
      tags: [operations]
      summary: List the indexes
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Indexes"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/indexes/{name}:
    parameters: [{$ref: "#/components/parameters/index"}, {$ref: "#/components/parameters/after"}]
    put:
      operationId: createIndex
      tags: [operations]
      summary: Index a field of the records under a prefix
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/NewIndex"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Index"}}}
        default: {$ref: "#/components/responses/failure"}
    get:
      operationId: getIndex
      tags: [operations]
      summary: Get an index, with its state
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Index"}}}
        default: {$ref: "#/components/responses/failure"}
    delete:
      operationId: deleteIndex
      tags: [operations]
      summary: Delete an index
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/DeletedIndex"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/audit:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: audit
      tags: [history]
      summary: List changes, causes before effects
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/audit/feed:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: feed
      tags: [history]
      summary: Follow changes. Every reply has a cursor
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Feed"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/audit/summary:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: summarize
      tags: [history]
      summary: Count changes by actor, run, hour and field
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Summarize"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/key-lists:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: readKeyList
      tags: [history]
      summary: Turn a typed list or a file into keys
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/KeyList"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ListedKeys"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: createRollback
      tags: [rollbacks]
      summary: Plan or start a rollback
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewRollback"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
        default: {$ref: "#/components/responses/failure"}
    get:
      operationId: listRollbacks
      tags: [rollbacks]
      summary: List rollbacks, newest first
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollbacks"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: getRollback
      tags: [rollbacks]
      summary: Read a rollback's status
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/start:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: startRollback
      tags: [rollbacks]
      summary: Run a plan
      parameters:
        - $ref: "#/components/parameters/idempotency"
        - $ref: "#/components/parameters/actor_header"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/pause:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: pauseRollback
      tags: [rollbacks]
      summary: Stop a rollback's reverts
      parameters:
        - $ref: "#/components/parameters/idempotency"
        - $ref: "#/components/parameters/actor_header"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/resume:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: resumeRollback
      tags: [rollbacks]
      summary: Continue a paused rollback
      parameters:
        - $ref: "#/components/parameters/idempotency"
        - $ref: "#/components/parameters/actor_header"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: cancelRollback
      tags: [rollbacks]
      summary: End a rollback, and keep its reverts so far
      parameters:
        - $ref: "#/components/parameters/idempotency"
        - $ref: "#/components/parameters/actor_header"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/keys:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: listRollbackKeys
      tags: [rollbacks]
      summary: List targeted keys with their outcomes
      parameters:
        - $ref: "#/components/parameters/outcome"
        - $ref: "#/components/parameters/deleted"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/KeyOutcomes"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/preview:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: previewRollback
      tags: [rollbacks]
      summary: Show samples of what a rollback does
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/conflicts/{key}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: getConflict
      tags: [conflicts]
      summary: Read one conflict with its values
      description: Clients resolve the keys `.` and `..` in a path. For those, leave the key out of the path and give it in the query, as in `/conflicts/?key=..`.
      parameters:
        - $ref: "#/components/parameters/action"
        - $ref: "#/components/parameters/others"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ConflictDetail"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/conflicts:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: listConflicts
      tags: [conflicts]
      summary: List conflicts in key order
      parameters:
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/state"
        - $ref: "#/components/parameters/values"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/later_actor"
        - $ref: "#/components/parameters/field"
        - $ref: "#/components/parameters/match"
        - $ref: "#/components/parameters/mergeable"
        - $ref: "#/components/parameters/as_of"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Conflicts"}}}
        default: {$ref: "#/components/responses/failure"}
    post:
      operationId: queryConflicts
      tags: [conflicts]
      summary: The same, for a filter that is too long for a query
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ConflictQuery"}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Conflicts"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/groups:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: groupConflicts
      tags: [conflicts]
      summary: Count conflicts in groups
      parameters:
        - $ref: "#/components/parameters/by"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/state"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/later_actor"
        - $ref: "#/components/parameters/field"
        - $ref: "#/components/parameters/match"
        - $ref: "#/components/parameters/mergeable"
        - $ref: "#/components/parameters/as_of"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ConflictGroups"}}}
        default: {$ref: "#/components/responses/failure"}
    post:
      operationId: queryConflictGroups
      tags: [conflicts]
      summary: The same, for a filter that is too long for a query
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ConflictGroupQuery"}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ConflictGroups"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/path/{key}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: getConflictPath
      tags: [conflicts]
      summary: Follow a conflict back to the bad change
      description: Clients resolve the keys `.` and `..` in a path. For those, leave the key out of the path and give it in the query, as in `/path/?key=..`.
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Path"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/resolve:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: resolve
      tags: [conflicts]
      summary: Settle one conflict
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Resolve"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/replay:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: replay
      tags: [conflicts]
      summary: Take one turn of a replay, which runs damaged work again and settles its conflicts
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/ReplayTurn"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Replay"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/resolutions:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: createResolution
      tags: [conflicts]
      summary: Settle conflicts in bulk
      parameters:
        - $ref: "#/components/parameters/actor_header"
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewResolution"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Resolution"}}}
        default: {$ref: "#/components/responses/failure"}
    get:
      operationId: listResolutions
      tags: [conflicts]
      summary: List bulk resolutions, newest first
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Resolutions"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/resolutions/{job}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/job"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: getResolution
      tags: [conflicts]
      summary: Read a bulk resolution's status
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Resolution"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/resolutions/{job}/cancel:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/job"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: cancelResolution
      tags: [conflicts]
      summary: End a bulk resolution
      parameters:
        - $ref: "#/components/parameters/idempotency"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Resolution"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/rollbacks/{id}/resolutions/{job}/skipped:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/job"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: listSkips
      tags: [conflicts]
      summary: List the keys that a bulk resolution skipped
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Skips"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/signing-key:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: getSigningKey
      tags: [evidence]
      summary: Read the key that checks signed documents
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SigningKey"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/checkpoints:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: createCheckpoint
      tags: [evidence]
      summary: Sign a checkpoint of history
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/NewCheckpoint"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Signed"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/verify:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: verify
      tags: [evidence]
      summary: Check stored history against a checkpoint
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Verify"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Verification"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/export:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: export
      tags: [evidence]
      summary: Read a page of a signed export
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ExportPage"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/backups:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: beginBackup
      tags: [backups]
      summary: Fix a backup's cut
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/BeginBackup"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupCut"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/backups/rows:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: readBackupRows
      tags: [backups]
      summary: Read a page of a group's rows
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReadBackupRows"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupRows"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/backups/history:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: readBackupHistory
      tags: [backups]
      summary: Read a page of a group's history
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReadBackupHistory"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupHistory"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/backups/image:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: readBackupImage
      tags: [backups]
      summary: Read a page of a group's image
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReadBackupImage"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupImage"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/backups/finish:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: finishBackup
      tags: [backups]
      summary: Say that a backup is stored whole
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/FinishBackup"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/FinishedBackup"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/backups/read-only:
    parameters: [{$ref: "#/components/parameters/after"}, {$ref: "#/components/parameters/actor_header"}, {$ref: "#/components/parameters/idempotency"}]
    put:
      operationId: setReadOnly
      tags: [backups]
      summary: Refuse every change, for a final backup, or take changes again
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SetReadOnly"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadOnlyState"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/partitions:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: listPartitions
      tags: [operations]
      summary: List the partitioned prefixes
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Partitions"}}}
        default: {$ref: "#/components/responses/failure"}
    put:
      operationId: declarePartition
      tags: [operations]
      summary: Have keys with the same braced part share a shard, under a prefix that has never had a record
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewPartition"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Partitions"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/guards:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: listGuards
      tags: [operations]
      summary: List the guards, with their breaches
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Guards"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/guards/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/after"}]
    put:
      operationId: setGuard
      tags: [operations]
      summary: Add a guard, or replace the one of that name
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/NewGuard"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Guard"}}}
        default: {$ref: "#/components/responses/failure"}
    delete:
      operationId: deleteGuard
      tags: [operations]
      summary: Delete a guard
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/DeletedGuard"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/guards/try:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: tryGuard
      tags: [operations]
      summary: Say which runs a guard would have stopped
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/TryGuard"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/GuardTrial"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/suspensions:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: listSuspensions
      tags: [operations]
      summary: List suspended actors
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Suspensions"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/suspensions/{actor}:
    parameters: [{$ref: "#/components/parameters/actor"}, {$ref: "#/components/parameters/after"}]
    put:
      operationId: suspend
      tags: [operations]
      summary: Make every shard refuse an actor's writes
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Suspension"}}}
        default: {$ref: "#/components/responses/failure"}
    delete:
      operationId: liftSuspension
      tags: [operations]
      summary: Lift a suspension
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Suspension"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/tokens:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: issueToken
      tags: [operations]
      summary: Issue a token
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/revocations:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: revoke
      tags: [operations]
      summary: Revoke a token, or all of a subject's
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInChange"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/signin/rotate:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: rotateKeys
      tags: [operations]
      summary: Begin a generation of signing keys
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInChange"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/signin/retire:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: retireKeys
      tags: [operations]
      summary: Void the tokens of older generations
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInChange"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/signin/provider:
    parameters: [{$ref: "#/components/parameters/after"}]
    put:
      operationId: setProvider
      tags: [operations]
      summary: Accept tokens from an OpenID Connect provider
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Provider"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInChange"}}}
        default: {$ref: "#/components/responses/failure"}
    delete:
      operationId: removeProvider
      tags: [operations]
      summary: Stop accepting the provider's tokens
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInChange"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/status:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: getStatus
      tags: [operations]
      summary: Describe the nodes and shards
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/routes:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: getRoutes
      tags: [operations]
      summary: Say which nodes hold which shards
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Routes"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/recovery/plan:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: planRecovery
      tags: [operations]
      summary: Say how the cluster would go on from the nodes that answer
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/PlanRecovery"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryPlan"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/recovery:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: recover
      tags: [operations]
      summary: Apply a recovery's plan
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Recover"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Recovered"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/nodes/{node}/vouch:
    parameters: [{$ref: "#/components/parameters/node"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: vouch
      tags: [operations]
      summary: Vouch for a node, and for every other that waits
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Vouched"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/vouch:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: vouchForAll
      tags: [operations]
      summary: Recover at once, if some shards wait for that and it leaves no gap
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Vouched"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/settings/second_operator:
    parameters: [{$ref: "#/components/parameters/after"}]
    get:
      operationId: getSecondOperator
      tags: [operations]
      summary: Say whether a rollback needs a second operator
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SecondOperator"}}}
        default: {$ref: "#/components/responses/failure"}
    put:
      operationId: setSecondOperator
      tags: [operations]
      summary: Set whether a rollback needs a second operator
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SetSecondOperator"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SecondOperator"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/join-tokens:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: createJoinToken
      tags: [membership]
      summary: Issue a token with which a node can join
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/NewJoinToken"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/JoinToken"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/nodes/{node}:
    parameters: [{$ref: "#/components/parameters/node"}, {$ref: "#/components/parameters/after"}]
    get:
      operationId: getNode
      tags: [membership]
      summary: Read a node's state and how many shards it holds
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeProgress"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/nodes/{node}/drain:
    parameters: [{$ref: "#/components/parameters/node"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: drainNode
      tags: [membership]
      summary: Move a node's shards to others
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeProgress"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/nodes/{node}/undrain:
    parameters: [{$ref: "#/components/parameters/node"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: undrainNode
      tags: [membership]
      summary: Let a drained node hold shards again
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeProgress"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/nodes/{node}/remove:
    parameters: [{$ref: "#/components/parameters/node"}, {$ref: "#/components/parameters/after"}]
    post:
      operationId: removeNode
      tags: [membership]
      summary: Take a node out of the cluster
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeProgress"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/settings:
    parameters: [{$ref: "#/components/parameters/after"}]
    put:
      operationId: configure
      tags: [membership]
      summary: Set how long a dead node is waited for
      parameters:
        - $ref: "#/components/parameters/idempotency"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Configure"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
        default: {$ref: "#/components/responses/failure"}
  /v1/finalize:
    parameters: [{$ref: "#/components/parameters/after"}]
    post:
      operationId: finalize
      tags: [membership]
      summary: End an upgrade, so that nodes may write the new formats
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Reason"}}}}
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Finalized"}}}
        default: {$ref: "#/components/responses/failure"}
  /healthz:
    get:
      operationId: health
      tags: [probes]
      summary: Succeed while the node listens
      security: []
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}
        default: {$ref: "#/components/responses/failure"}
  /readyz:
    get:
      operationId: ready
      tags: [probes]
      summary: Succeed once the node knows the time and its shards' leaders
      security: []
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}
        default: {$ref: "#/components/responses/failure"}
  /metrics:
    get:
      operationId: metrics
      tags: [probes]
      summary: Read Prometheus metrics
      security: []
      responses:
        "200":
          description: Done
          headers: {Recant-After: {$ref: "#/components/headers/after"}}
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/failure"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, bearerFormat: JWT}

  headers:
    after: {description: The causal token., required: true, schema: {$ref: "#/components/schemas/Version"}}

  responses:
    failure:
      description: After outcome_unknown a write may have been applied. After any other code this attempt was not. A PUT, a DELETE or a change with an Idempotency-Key gets it in place of unavailable and overloaded, as a proxy may have sent the request before.
      headers:
        Recant-After: {$ref: "#/components/headers/after"}
        Retry-After: {description: "Seconds to wait, with overloaded or an outcome_unknown that stands for it.", schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}

  parameters:
    after: {name: Recant-After, in: header, schema: {$ref: "#/components/schemas/Version"}, description: "The causal token. Send the largest that any reply has had."}
    actor_header: {name: Recant-Actor, in: header, schema: {type: string}, description: "Whom a delegate acts for."}
    idempotency: {name: Idempotency-Key, in: header, schema: {type: string}, description: "Makes the request safe to send again for ten minutes."}
    key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}, description: "Percent-encoded. A slash may stay as it is."}
    id: {name: id, in: path, required: true, schema: {type: string}, description: "A rollback's ID."}
    actor: {name: actor, in: path, required: true, schema: {type: string}}
    node: {name: node, in: path, required: true, schema: {type: string}, description: "A node's name."}
    index: {name: name, in: path, required: true, schema: {type: string}, description: "An index's name."}
    as_of: {name: as_of, in: query, schema: {$ref: "#/components/schemas/Bound"}}
    permit: {name: permit, in: query, schema: {$ref: "#/components/schemas/Permit"}}
    deleted: {name: deleted, in: query, schema: {type: boolean, enum: [true]}, description: "Only the keys whose revert deletes the record."}
    only_fields: {name: field, in: query, schema: {$ref: "#/components/schemas/OnlyFields"}}
    declined_turn: {name: declined_turn, in: query, schema: {$ref: "#/components/schemas/Turn"}, description: "Gives back a turn that no save will end."}
    turn_ms:
      name: turn_ms
      in: query
      description: Wait for a turn to edit the record, and hold it until the next write, or for this long (20 to 10,000)
      schema: {type: integer, minimum: 1}
    prefix: {name: prefix, in: query, schema: {type: string}}
    after_key: {name: after, in: query, schema: {type: string}, description: "Only the keys above this one, which must have the prefix."}
    through_key: {name: through, in: query, schema: {type: string}, description: "Only the keys up to and including this one, which must have the prefix."}
    limit: {name: limit, in: query, schema: {$ref: "#/components/schemas/Limit"}}
    cursor: {name: cursor, in: query, schema: {$ref: "#/components/schemas/Cursor"}}
    outcome: {name: outcome, in: query, schema: {$ref: "#/components/schemas/Outcome"}}
    kind: {name: kind, in: query, schema: {$ref: "#/components/schemas/ConflictKind"}}
    values: {name: values, in: query, schema: {type: boolean}, description: "Give each conflict its values."}
    state: {name: state, in: query, schema: {$ref: "#/components/schemas/ConflictState"}}
    job: {name: job, in: path, required: true, schema: {type: string}, description: "A bulk resolution's ID."}
    later_actor: {name: actor, in: query, schema: {type: array, items: {type: string}}, description: "`(none)` stands for an empty list."}
    field: {name: field, in: query, schema: {type: array, items: {type: string}}, description: "`(none)` stands for an empty list."}
    match: {name: match, in: query, schema: {$ref: "#/components/schemas/Match"}}
    action: {name: action, in: query, schema: {type: string, enum: [keep, restore, merge, set]}, description: "Asks for a forecast of what this does to the linked conflicts."}
    others: {name: others, in: query, schema: {type: string, enum: [keep, restore, merge]}, description: "With the action set, as in a resolve."}
    mergeable: {name: mergeable, in: query, schema: {type: boolean}}
    by: {name: by, in: query, schema: {type: string}, description: "Any of kind, state, prefix, actors, fields, target_fields and mergeable, with commas between them."}

  schemas:
    Version: {type: string, pattern: "^[0-9a-f]{16}$", description: "Names one change, or a moment. Versions sort as text in time order."}
    Time: {type: string, format: date-time}
    Bound: {type: string, description: A version or an RFC 3339 time.}
    Value: {type: [object, array, string, number, boolean, "null"], items: {}, description: Any JSON document of at most 1 MiB.}
    Key: {type: string, minLength: 1, maxLength: 1024, description: "At most 1,024 bytes of UTF-8."}
    Names: {oneOf: [{type: string}, {type: array, minItems: 1, items: {type: string}}], description: One name or a list.}
    Limit: {type: integer, minimum: 0, maximum: 10000, description: 100 if absent or 0.}
    Cursor: {type: string, description: Send it back with the same filters for the next page. The last page has none.}
    Roles: {type: array, items: {type: string, enum: [reader, writer, auditor, resolver, operator, delegate]}}
    Signed: {type: object, description: "A signed document, as evidence.md defines it. Keep it as it is."}
    Outcome: {type: string, enum: [reverted, conflict, already_undone]}
    ConflictKind: {type: string, enum: [edited, derived, linked]}
    ConflictState: {type: string, enum: [open, resolved]}
    Op: {type: string, enum: [put, patch, delete, revert, resolve]}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, enum: [invalid, unauthenticated, forbidden, actor_suspended, not_found, exists, unchanged, version_mismatch, guard_violated, marked, too_large, overloaded, unavailable, outcome_unknown]}
        message: {type: string}
        retry_after_ms: {type: integer, format: int64}
        key: {type: string, description: "In a transaction, the key whose write or check was refused."}
        guard: {type: string, description: "With guard_violated, the guard's name."}
        version: {$ref: "#/components/schemas/Version"}
    Failure:
      type: object
      description: The version is that of the deletion, when a record is not found because it was deleted.
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
        version: {$ref: "#/components/schemas/Version"}
        open_conflicts: {type: array, items: {type: string}}
        read_set: {$ref: "#/components/schemas/ReadSet"}
        gaps: {$ref: "#/components/schemas/Gaps"}
        turn: {$ref: "#/components/schemas/Turn"}
    Turn:
      type: string
      description: Comes with a read that has turn_ms.
    ReadSet:
      type: string
      description: Opaque text that stands for all that a reply showed. Send it in a write's read_sets.
    Gaps:
      type: array
      description: The spans of history that a reply overlaps, and from which a recovery may have lost changes. Only the cluster sets it.
      items: {$ref: "#/components/schemas/Gap"}
    Gap:
      type: object
      required: [epoch, first_shard, last_shard, up_to, from, to]
      properties:
        epoch: {type: integer, format: int64}
        first_shard: {type: integer, format: int64}
        last_shard: {type: integer, format: int64}
        after: {$ref: "#/components/schemas/Version"}
        up_to: {$ref: "#/components/schemas/Version"}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
    ScanRange:
      type: object
      description: The keys with the prefix that are above after and at or below through, as they were at as_of, deletions included. An absent bound leaves that end open. With a field it is a lookup, and after and through apply only to the keys with its lowest and highest value.
      required: [as_of]
      properties:
        field: {type: string}
        equals: {$ref: "#/components/schemas/Scalar"}
        from: {$ref: "#/components/schemas/Scalar"}
        to: {$ref: "#/components/schemas/Scalar"}
        prefix: {type: string}
        after: {$ref: "#/components/schemas/Key"}
        through: {$ref: "#/components/schemas/Key"}
        as_of: {$ref: "#/components/schemas/Version"}
    Ref:
      type: object
      required: [key, version]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
    Record:
      type: object
      description: An absent key has no value.
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
        actor: {type: string}
        value: {$ref: "#/components/schemas/Value"}
        partial: {type: boolean, description: "The value has only the fields that were asked for. Never put it back."}
        turn: {$ref: "#/components/schemas/Turn"}
        absent: {type: boolean, description: "Only in a read with no values: the key is absent or deleted."}
        error: {$ref: "#/components/schemas/Error"}
        open_conflicts: {type: array, items: {type: string}}
        read_set: {$ref: "#/components/schemas/ReadSet"}
        gaps: {$ref: "#/components/schemas/Gaps"}
    Records:
      type: object
      required: [as_of, records]
      properties:
        as_of: {$ref: "#/components/schemas/Version"}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
        read_set: {$ref: "#/components/schemas/ReadSet"}
        gaps: {$ref: "#/components/schemas/Gaps"}
        permit: {$ref: "#/components/schemas/Permit"}
    Permit: {type: string, description: "From the first page of a scan or a query of the present. Sent with that page's as_of, it spares the same caller the role auditor for an hour."}
    Intent:
      type: object
      description: The work that a write or a transaction is the whole of, so that a replay can do it again.
      required: [name]
      properties:
        name: {type: string, maxLength: 128}
        args: {description: "Up to 4 KiB of JSON: what came from outside, and never a value that was read."}
    ReplayTurn:
      type: object
      description: Give the same options in every turn.
      properties:
        dry_run: {type: boolean}
        merge: {type: boolean}
        reason: {type: string}
        cursor: {$ref: "#/components/schemas/Cursor"}
        results:
          type: array
          description: For the last reply's calls, in order. Any at the end that are left out are asked for again. Each has the first of its fields that applies.
          items: {$ref: "#/components/schemas/ReplayResult"}
    ReplayRange:
      type: object
      description: A scan or, with an index, a query. The name is the caller's own.
      properties:
        prefix: {type: string}
        after: {type: string}
        through: {type: string}
        index: {type: string}
        equals: {$ref: "#/components/schemas/Value"}
        from: {$ref: "#/components/schemas/Value"}
        to: {$ref: "#/components/schemas/Value"}
        name: {type: string}
    ReplayRecords:
      type: array
      items: {$ref: "#/components/schemas/ReplayRecord"}
    Replay:
      type: object
      description: The last has no cursor.
      required: [run, calls, outcomes]
      properties:
        run: {type: string}
        cursor: {$ref: "#/components/schemas/Cursor"}
        calls:
          type: array
          items: {$ref: "#/components/schemas/ReplayCall"}
        outcomes:
          type: array
          description: One takes the place of any earlier one with its key that was left open, or that has its version.
          items: {$ref: "#/components/schemas/ReplayOutcome"}
    ReplayResult:
      type: object
      properties:
        no_function: {type: boolean}
        needs_keys: {type: array, items: {$ref: "#/components/schemas/Key"}, description: "The function read these, and the call lacked them."}
        needs_list: {$ref: "#/components/schemas/ReplayRange"}
        failure: {type: string}
        saves:
          type: array
          items: {$ref: "#/components/schemas/ReplaySave"}
    ReplayRecord:
      type: object
      description: An absent record has no value.
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
    ReplayCall:
      type: object
      required: [intent, records]
      properties:
        intent: {$ref: "#/components/schemas/Intent"}
        records: {$ref: "#/components/schemas/ReplayRecords"}
        lists:
          type: array
          items: {$ref: "#/components/schemas/ReplayList"}
    ReplayOutcome:
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
        fields:
          type: array
          items: {$ref: "#/components/schemas/ReplayDifference"}
        fields_omitted: {type: integer, format: int64}
        left_open: {type: string, enum: [no_intent, no_function, failed, too_large, forbidden, guard_violated, changed, other_rollback, other_records]}
        why: {type: string}
    ReplaySave:
      type: object
      description: With neither a value nor a patch, it deletes.
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
        patch: {$ref: "#/components/schemas/Value"}
        creates: {type: boolean, description: "The function had not read the key, so it must be absent."}
    ReplayList:
      type: object
      properties:
        range: {$ref: "#/components/schemas/ReplayRange"}
        prefix: {type: string}
        records: {$ref: "#/components/schemas/ReplayRecords"}
    ReplayDifference:
      type: object
      required: [path]
      properties:
        path: {type: string}
        before: {$ref: "#/components/schemas/Value"}
        after: {$ref: "#/components/schemas/Value"}
        delta: {type: string, description: "After less before, as an exact decimal."}
    Put:
      type: object
      description: With neither if_version nor overwrite, it only creates.
      required: [value]
      properties:
        value: {$ref: "#/components/schemas/Value"}
        if_version: {$ref: "#/components/schemas/Version"}
        overwrite: {type: boolean}
        if_changed: {type: boolean}
        if_clean: {type: boolean}
        reads: {type: array, items: {$ref: "#/components/schemas/Ref"}, description: "What the write was built on."}
        scans: {type: array, items: {$ref: "#/components/schemas/ScanRange"}, description: "The scans that the write was built on."}
        read_sets: {type: array, items: {$ref: "#/components/schemas/ReadSet"}, description: "What they stand for counts as declared."}
        run: {type: string}
        reason: {type: string}
        resolves: {type: string, description: "A rollback whose open conflict on the key is settled."}
        intent: {$ref: "#/components/schemas/Intent"}
    Patch:
      type: object
      description: An RFC 7396 merge patch. It needs if_version or unconditional.
      required: [patch]
      properties:
        patch: {$ref: "#/components/schemas/Value"}
        if_version: {$ref: "#/components/schemas/Version"}
        unconditional: {type: boolean}
        if_changed: {type: boolean}
        if_clean: {type: boolean}
        reads: {type: array, items: {$ref: "#/components/schemas/Ref"}, description: "What the write was built on."}
        scans: {type: array, items: {$ref: "#/components/schemas/ScanRange"}, description: "The scans that the write was built on."}
        read_sets: {type: array, items: {$ref: "#/components/schemas/ReadSet"}, description: "What they stand for counts as declared."}
        run: {type: string}
        reason: {type: string}
        resolves: {type: string, description: "A rollback whose open conflict on the key is settled."}
        intent: {$ref: "#/components/schemas/Intent"}
    Delete:
      type: object
      description: It needs if_version or overwrite.
      properties:
        if_version: {$ref: "#/components/schemas/Version"}
        overwrite: {type: boolean}
        if_changed: {type: boolean}
        if_clean: {type: boolean}
        reads: {type: array, items: {$ref: "#/components/schemas/Ref"}, description: "What the write was built on."}
        scans: {type: array, items: {$ref: "#/components/schemas/ScanRange"}, description: "The scans that the write was built on."}
        read_sets: {type: array, items: {$ref: "#/components/schemas/ReadSet"}, description: "What they stand for counts as declared."}
        run: {type: string}
        reason: {type: string}
        resolves: {type: string, description: "A rollback whose open conflict on the key is settled."}
        intent: {$ref: "#/components/schemas/Intent"}
    Write:
      type: object
      required: [op, key]
      properties:
        op: {type: string, enum: [put, patch, delete]}
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
        patch: {$ref: "#/components/schemas/Value"}
        if_version: {$ref: "#/components/schemas/Version"}
        overwrite: {type: boolean}
        unconditional: {type: boolean}
        if_changed: {type: boolean}
        if_clean: {type: boolean}
        reads: {type: array, items: {$ref: "#/components/schemas/Ref"}, description: "What the write was built on."}
        scans: {type: array, items: {$ref: "#/components/schemas/ScanRange"}, description: "The scans that the write was built on."}
        read_sets: {type: array, items: {$ref: "#/components/schemas/ReadSet"}, description: "What they stand for counts as declared."}
        run: {type: string}
        reason: {type: string}
        resolves: {type: string, description: "A rollback whose open conflict on the key is settled."}
        intent: {$ref: "#/components/schemas/Intent"}
        actor: {type: string}
        idempotency_key: {type: string}
    Batch:
      type: object
      required: [writes]
      properties:
        writes: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Write"}}
    Transaction:
      type: object
      additionalProperties: false
      properties:
        writes: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Write"}, description: "Up to 128, unless they settle conflicts."}
        checks: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Check"}}
        if_clean: {type: boolean}
        read_sets: {type: array, items: {$ref: "#/components/schemas/ReadSet"}}
        reads: {type: array, items: {$ref: "#/components/schemas/Ref"}}
        scans: {type: array, items: {$ref: "#/components/schemas/ScanRange"}}
        run: {type: string}
        reason: {type: string}
        resolves: {type: string, description: "A rollback whose open conflict on the key is settled."}
        intent: {$ref: "#/components/schemas/Intent"}
        idempotency_key: {type: string}
    Check:
      type: object
      description: The key must be at this version or, with none, have no record.
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
    Committed:
      type: object
      required: [results]
      properties:
        txn: {type: string}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
    Result:
      type: object
      description: It has a version or, in a batch, an error.
      properties:
        key: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
        error: {$ref: "#/components/schemas/Error"}
        out_of_turn: {type: boolean, description: "The write ended or spoiled a turn at the record."}
    Results:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
    Read:
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        as_of: {$ref: "#/components/schemas/Bound"}
        permit: {$ref: "#/components/schemas/Permit"}
        fields: {$ref: "#/components/schemas/OnlyFields"}
        values: {type: boolean, default: true, description: "False gives versions alone. Not with fields."}
    Scalar: {type: [string, number, boolean, "null"]}
    Query:
      type: object
      description: Give equals, or either or both of from (inclusive) and to (exclusive). A range has values of one type only.
      required: [index]
      properties:
        index: {type: string}
        equals: {$ref: "#/components/schemas/Scalar"}
        from: {$ref: "#/components/schemas/Scalar"}
        to: {$ref: "#/components/schemas/Scalar"}
        as_of: {$ref: "#/components/schemas/Bound"}
        permit: {$ref: "#/components/schemas/Permit"}
        fields: {$ref: "#/components/schemas/OnlyFields"}
        limit: {$ref: "#/components/schemas/Limit"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    NewIndex:
      type: object
      required: [prefix, field]
      properties:
        prefix: {type: string}
        field: {type: string, description: "Such as address.city."}
        since: {$ref: "#/components/schemas/Bound"}
        reason: {type: string}
    Index:
      type: object
      required: [name, prefix, field, since, state]
      properties:
        name: {type: string}
        prefix: {type: string}
        field: {type: string}
        since: {type: string, format: date-time, description: "The earliest as_of that it answers for."}
        state: {type: string, enum: [building, ready]}
        left_out: {$ref: "#/components/schemas/LeftOut"}
    LeftOut:
      type: object
      description: The records that no lookup finds, among the first 1,000 under the prefix. Only for one index that is ready.
      required: [examined, more, missing, arrays, objects]
      properties:
        examined: {type: integer}
        more: {type: boolean, description: "The prefix has records beyond those."}
        missing: {type: integer}
        arrays: {type: integer}
        objects: {type: integer}
    Indexes:
      type: object
      required: [indexes]
      properties:
        indexes: {type: array, items: {$ref: "#/components/schemas/Index"}}
    DeletedIndex: {type: object}
    GuardMode: {type: string, enum: [warn, refuse, suspend]}
    NewGuard:
      type: object
      additionalProperties: false
      required: [prefix]
      properties:
        prefix: {type: string, description: An empty one covers every record.}
        rule: {type: string, description: "In CEL, over before, after, key, actor, run and conditional."}
        actors: {type: array, items: {type: string}, minItems: 1, maxItems: 100}
        max_changes_per_run: {type: integer, format: int64, minimum: 1}
        max_changes_per_hour: {type: integer, format: int64, minimum: 1}
        mode: {$ref: "#/components/schemas/GuardMode"}
        reason: {type: string}
    TryGuard:
      type: object
      additionalProperties: false
      required: [prefix]
      properties:
        prefix: {type: string, description: An empty one covers every record.}
        rule: {type: string, description: "In CEL, over before, after, key, actor, run and conditional."}
        actors: {type: array, items: {type: string}, minItems: 1, maxItems: 100}
        max_changes_per_run: {type: integer, format: int64, minimum: 1}
        max_changes_per_hour: {type: integer, format: int64, minimum: 1}
        mode: {$ref: "#/components/schemas/GuardMode"}
        from: {$ref: "#/components/schemas/Bound"}
        to: {$ref: "#/components/schemas/Bound"}
    Guard:
      type: object
      required: [name, prefix, mode, since]
      properties:
        name: {type: string}
        prefix: {type: string, description: An empty one covers every record.}
        rule: {type: string, description: "In CEL, over before, after, key, actor, run and conditional."}
        actors: {type: array, items: {type: string}, minItems: 1, maxItems: 100}
        max_changes_per_run: {type: integer, format: int64, minimum: 1}
        max_changes_per_hour: {type: integer, format: int64, minimum: 1}
        mode: {$ref: "#/components/schemas/GuardMode"}
        since: {type: string, format: date-time, description: Changes and breaches are counted from then.}
        breaches: {$ref: "#/components/schemas/GuardBreaches"}
    GuardBreaches:
      type: object
      required: [count]
      properties:
        count: {type: integer, format: int64}
        last: {$ref: "#/components/schemas/GuardBreach"}
        partial: {type: boolean, description: Some shard did not answer.}
    GuardBreach:
      type: object
      required: [at, key, actor, why, mode]
      properties:
        at: {type: string, format: date-time}
        key: {type: string}
        actor: {type: string}
        run: {type: string}
        why: {type: string}
        mode: {$ref: "#/components/schemas/GuardMode"}
    Guards:
      type: object
      required: [guards]
      properties:
        guards: {type: array, items: {$ref: "#/components/schemas/Guard"}}
    DeletedGuard: {type: object}
    GuardTrial:
      type: object
      required: [as_of, total, breaches, runs]
      properties:
        as_of: {$ref: "#/components/schemas/Version"}
        total: {type: integer, format: int64}
        breaches: {type: integer, format: int64}
        runs: {type: array, items: {$ref: "#/components/schemas/StoppedRun"}}
        runs_omitted: {type: integer, format: int64}
    StoppedRun:
      type: object
      required: [actor, changes, broke_rule, over_limit]
      properties:
        actor: {type: string}
        run: {type: string}
        changes: {type: integer, format: int64}
        broke_rule: {type: integer, format: int64}
        over_limit: {type: integer, format: int64}
        first: {$ref: "#/components/schemas/GuardBreach"}
    OnlyFields:
      type: array
      description: Each value holds only these fields, such as address.city, nested as in the record.
      items: {type: string}
      minItems: 1
      maxItems: 1000
    Audit:
      type: object
      description: All the filters that are given must match.
      properties:
        actor: {$ref: "#/components/schemas/Names"}
        via: {type: string}
        run: {type: string}
        txn: {type: string}
        rollback: {type: string}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        prefix: {type: string}
        from: {$ref: "#/components/schemas/Bound"}
        to: {$ref: "#/components/schemas/Bound"}
        before: {type: boolean}
        fields: {type: boolean}
        limit: {$ref: "#/components/schemas/Limit"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Feed:
      type: object
      properties:
        actor: {$ref: "#/components/schemas/Names"}
        via: {type: string}
        run: {type: string}
        txn: {type: string}
        rollback: {type: string}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        prefix: {type: string}
        from: {$ref: "#/components/schemas/Bound"}
        from_now: {type: boolean}
        part: {type: integer, minimum: 1}
        parts: {type: integer, minimum: 1}
        wait_ms: {type: integer, minimum: 0, maximum: 10000}
        before: {type: boolean}
        fields: {type: boolean}
        limit: {$ref: "#/components/schemas/Limit"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    FieldChange:
      type: object
      required: [path]
      properties:
        path: {type: string, description: "Member names with dots between them, or a dot alone for the whole value."}
        before: {$ref: "#/components/schemas/Value"}
        after: {$ref: "#/components/schemas/Value"}
    Change:
      type: object
      required: [key, version, time, actor, op, reads]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
        actor: {type: string}
        via: {type: string}
        op: {$ref: "#/components/schemas/Op"}
        prev: {$ref: "#/components/schemas/Version"}
        reads: {type: array, items: {$ref: "#/components/schemas/Ref"}}
        scans: {type: array, items: {$ref: "#/components/schemas/ScanRange"}}
        run: {type: string}
        reason: {type: string}
        txn: {type: string}
        rollback: {type: string}
        restores: {$ref: "#/components/schemas/Version"}
        intent: {$ref: "#/components/schemas/Intent"}
        value: {$ref: "#/components/schemas/Value"}
        before: {$ref: "#/components/schemas/Value"}
        fields: {type: array, items: {$ref: "#/components/schemas/FieldChange"}}
        fields_omitted: {type: integer, format: int64}
    Changes:
      type: object
      required: [as_of, changes]
      properties:
        as_of: {$ref: "#/components/schemas/Version"}
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
        divided: {type: boolean, description: "The page ends within a transaction whose rows come to over 32 MiB, and the next page goes on with it."}
        gaps: {$ref: "#/components/schemas/Gaps"}
    KeyList:
      type: object
      required: [data]
      properties:
        data: {type: string, contentEncoding: base64}
        template: {type: string}
    ListedKeys:
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {type: string}}
    Summarize:
      type: object
      properties:
        actor: {$ref: "#/components/schemas/Names"}
        via: {type: string}
        run: {type: string}
        txn: {type: string}
        rollback: {type: string}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        prefix: {type: string}
        from: {$ref: "#/components/schemas/Bound"}
        to: {$ref: "#/components/schemas/Bound"}
        by: {type: array, items: {type: string, enum: [actor, run, hour, field]}}
        limit: {$ref: "#/components/schemas/Limit"}
    Count:
      type: object
      required: [name, changes, first, last]
      properties:
        name: {type: string}
        changes: {type: integer, format: int64}
        first: {$ref: "#/components/schemas/Version"}
        last: {$ref: "#/components/schemas/Version"}
        maybe_more: {type: integer, format: int64}
    Breakdown:
      type: object
      required: [counts]
      properties:
        counts: {type: array, items: {$ref: "#/components/schemas/Count"}}
        others_at_most: {type: integer, format: int64}
    Summary:
      type: object
      required: [as_of, total, by]
      properties:
        as_of: {$ref: "#/components/schemas/Version"}
        total: {type: integer, format: int64}
        by: {type: object, additionalProperties: {$ref: "#/components/schemas/Breakdown"}}
        gaps: {$ref: "#/components/schemas/Gaps"}
    Selector:
      type: object
      description: Filters, or changes, or a rollback to undo.
      properties:
        actor: {$ref: "#/components/schemas/Names"}
        via: {type: string}
        run: {type: string}
        rollback: {type: string}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        prefix: {type: string}
        from: {$ref: "#/components/schemas/Bound"}
        to: {$ref: "#/components/schemas/Bound"}
        all_time: {type: boolean}
        reverts: {type: string, enum: [include, skip], description: "A filter with no actor, via or run needs it if a revert passes."}
        changes: {type: array, items: {$ref: "#/components/schemas/Ref"}}
        gaps: {$ref: "#/components/schemas/Gaps"}
    NewRollback:
      type: object
      required: [select]
      properties:
        select: {$ref: "#/components/schemas/Selector"}
        reason: {type: string}
        dry_run: {type: boolean}
        suspend_actor: {type: boolean}
        mark: {type: boolean}
        split_large_units: {type: boolean, description: "Units that are too large for one transaction are undone key by key."}
    Units:
      type: object
      description: The transactions among the targets. Those that share a key are one unit.
      required: [transactions, count, added, large_keys]
      properties:
        linking: {type: boolean}
        changes_found: {type: integer, format: int64}
        changes_linked: {type: integer, format: int64}
        transactions: {type: integer, format: int64}
        count: {type: integer, format: int64}
        added: {type: integer, format: int64}
        large_keys: {type: integer, format: int64}
        shared_key: {type: string}
        split_large: {type: boolean}
        reach: {type: array, items: {type: string}}
        refusal: {type: string}
    RollbackCounts:
      type: object
      required: [targets, after_cut, keys, reverted, conflict, already_undone, derived, open, resolved]
      properties:
        targets: {type: integer, format: int64}
        after_cut: {type: integer, format: int64}
        keys: {type: integer, format: int64}
        reverted: {type: integer, format: int64}
        conflict: {type: integer, format: int64}
        already_undone: {type: integer, format: int64}
        deleted: {type: integer, format: int64, description: "The reverted keys that lose their record. Absent if the pass began before format 3."}
        linked: {type: integer, format: int64}
        derived: {type: integer, format: int64}
        open: {type: integer, format: int64}
        resolved: {type: integer, format: int64}
    DecidingProgress:
      type: object
      required: [targets_left]
      properties:
        targets_left: {type: integer, format: int64}
        seconds_left: {type: integer, format: int64}
    TraceProgress:
      type: object
      properties:
        changes_found: {type: integer, format: int64}
        changes_left: {type: integer, format: int64}
        seconds_left: {type: integer, format: int64}
    GroupProgress:
      type: object
      required: [first_shard, last_shard, done, targets, keys]
      properties:
        first_shard: {type: integer, format: int64}
        last_shard: {type: integer, format: int64}
        done: {type: boolean}
        targets: {type: integer, format: int64}
        keys: {type: integer, format: int64}
    Rollback:
      type: object
      description: It has no reason and no counts for a token whose prefixes do not cover the selector.
      required: [id, state, shards_done, shards]
      properties:
        id: {type: string}
        state: {type: string, enum: [planning, planned, running, paused, cancelled, complete]}
        select: {$ref: "#/components/schemas/Selector"}
        started_by: {type: string}
        reason: {type: string}
        cut: {$ref: "#/components/schemas/Version"}
        counts: {$ref: "#/components/schemas/RollbackCounts"}
        shards_done: {type: integer, format: int64}
        shards: {type: integer, format: int64}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupProgress"}}
        traced_to: {$ref: "#/components/schemas/Version"}
        deciding: {$ref: "#/components/schemas/DecidingProgress"}
        tracing: {$ref: "#/components/schemas/TraceProgress"}
        planned_by: {type: string}
        suspend_actor: {type: boolean}
        mark: {type: boolean}
        units: {$ref: "#/components/schemas/Units"}
        warnings: {type: array, items: {type: string}}
        behind: {type: boolean, description: "The counts of conflicts are only as of traced_to."}
        matched_nothing: {type: boolean}
        before_from: {type: array, items: {$ref: "#/components/schemas/Count"}}
        unconditional_actors: {type: array, items: {$ref: "#/components/schemas/NameCount"}}
        resolves_left: {type: integer, format: int64}
        brings_back: {type: array, items: {$ref: "#/components/schemas/NameCount"}}
        undone_by: {type: array, items: {$ref: "#/components/schemas/NameCount"}}
        gaps: {$ref: "#/components/schemas/Gaps"}
    Rollbacks:
      type: object
      required: [rollbacks]
      properties:
        rollbacks: {type: array, items: {$ref: "#/components/schemas/Rollback"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
    KeyOutcome:
      type: object
      required: [key, outcome]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        outcome: {$ref: "#/components/schemas/Outcome"}
        deleted: {type: boolean, description: "The revert deletes the record."}
    KeyOutcomes:
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/KeyOutcome"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Conflict:
      type: object
      required: [key, kind, state]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        kind: {$ref: "#/components/schemas/ConflictKind"}
        state: {$ref: "#/components/schemas/ConflictState"}
        because: {$ref: "#/components/schemas/Ref"}
        before: {$ref: "#/components/schemas/Value"}
        before_version: {$ref: "#/components/schemas/Version"}
        current: {$ref: "#/components/schemas/Value"}
        current_version: {$ref: "#/components/schemas/Version"}
        bad: {$ref: "#/components/schemas/Value"}
        bad_version: {$ref: "#/components/schemas/Version"}
        merged: {$ref: "#/components/schemas/Value"}
        no_merge: {type: string}
    Conflicts:
      type: object
      required: [conflicts]
      properties:
        as_of: {$ref: "#/components/schemas/Version"}
        conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
    ConflictDetail:
      type: object
      required: [key, kind, state, changes]
      properties:
        as_of: {$ref: "#/components/schemas/Version"}
        key: {$ref: "#/components/schemas/Key"}
        kind: {$ref: "#/components/schemas/ConflictKind"}
        state: {$ref: "#/components/schemas/ConflictState"}
        because: {$ref: "#/components/schemas/Ref"}
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        before: {$ref: "#/components/schemas/Value"}
        before_version: {$ref: "#/components/schemas/Version"}
        current: {$ref: "#/components/schemas/Value"}
        current_version: {$ref: "#/components/schemas/Version"}
        open_conflicts: {type: array, items: {type: string}, description: "Those of the current value."}
        cursor: {$ref: "#/components/schemas/Cursor"}
        bad: {$ref: "#/components/schemas/Value"}
        bad_version: {$ref: "#/components/schemas/Version"}
        merged: {$ref: "#/components/schemas/Value"}
        no_merge: {type: string}
        actors: {type: array, items: {type: string}}
        fields: {type: array, items: {type: string}}
        target_fields: {type: array, items: {type: string}}
        linked: {type: array, items: {$ref: "#/components/schemas/LinkedConflict"}}
        more_linked: {type: boolean}
        no_restore: {type: string}
        forecast: {$ref: "#/components/schemas/Forecast"}
    Forecast:
      type: object
      required: [settles, deletes]
      properties:
        refusal: {type: string}
        settles: {type: integer}
        deletes: {type: integer}
        records: {type: array, items: {$ref: "#/components/schemas/RecordFate"}}
    RecordFate:
      type: object
      required: [key, fate]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        fate: {type: string, enum: [kept, changed, deleted]}
        differences: {type: array, items: {$ref: "#/components/schemas/Difference"}}
        omitted: {type: integer}
    LinkedConflict:
      type: object
      required: [key, kind, version]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        kind: {$ref: "#/components/schemas/ConflictKind"}
        version: {$ref: "#/components/schemas/Version"}
        actors: {type: array, items: {type: string}}
        fields: {type: array, items: {type: string}}
        no_merge: {type: string}
    SigningKey:
      type: object
      required: [cluster, key]
      properties:
        cluster: {type: string}
        key: {type: string}
    NewCheckpoint:
      type: object
      properties:
        previous: {$ref: "#/components/schemas/Signed"}
    Verify:
      type: object
      required: [checkpoint]
      properties:
        checkpoint: {$ref: "#/components/schemas/Signed"}
        key: {type: string}
    Alteration:
      type: object
      required: [node, shards, kind, up_to, later_spans]
      properties:
        node: {type: string}
        shards: {type: string}
        kind: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        key: {type: string}
        actor: {type: string}
        after: {$ref: "#/components/schemas/Version"}
        up_to: {$ref: "#/components/schemas/Version"}
        later_spans: {type: integer, format: int64}
    UncheckedReplica:
      type: object
      required: [node, shards, reason]
      properties:
        node: {type: string}
        shards: {type: string}
        reason: {type: string}
    TornTransaction:
      type: object
      required: [txn, changes, kept]
      properties:
        txn: {type: string}
        changes: {type: integer}
        kept: {type: integer}
    Verification:
      type: object
      required: [intact, cut, time, changes_checked, replicas_checked, alterations, unchecked]
      properties:
        intact: {type: boolean}
        cut: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
        changes_checked: {type: integer, format: int64}
        replicas_checked: {type: integer, format: int64}
        alterations: {type: array, items: {$ref: "#/components/schemas/Alteration"}}
        unchecked: {type: array, items: {$ref: "#/components/schemas/UncheckedReplica"}}
        gaps: {$ref: "#/components/schemas/Gaps"}
        torn:
          description: The first 10,000 transactions of which those gaps have taken some changes and left others.
          type: array
          items: {$ref: "#/components/schemas/TornTransaction"}
        torn_count: {type: integer, format: int64}
    Export:
      type: object
      properties:
        actor: {$ref: "#/components/schemas/Names"}
        via: {type: string}
        run: {type: string}
        txn: {type: string}
        rollback: {type: string}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        prefix: {type: string}
        from: {$ref: "#/components/schemas/Bound"}
        to: {$ref: "#/components/schemas/Bound"}
        limit: {$ref: "#/components/schemas/Limit"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        format: {type: string, enum: [jsonl, csv], description: "CSV has a heading, and always the values before and the fields."}
        before: {type: boolean}
        fields: {type: boolean}
        zone: {type: string, description: "For the times in CSV, such as Europe/London. The default is UTC."}
    ExportPage:
      type: object
      description: The last page has the manifest.
      required: [lines]
      properties:
        lines: {type: string}
        cursor: {$ref: "#/components/schemas/Cursor"}
        manifest: {$ref: "#/components/schemas/Signed"}
        gaps: {$ref: "#/components/schemas/Gaps"}
    BeginBackup:
      type: object
      properties:
        sign_rows: {type: boolean}
    BackupCut:
      type: object
      required: [checkpoint, row_cursors]
      properties:
        checkpoint: {$ref: "#/components/schemas/Signed"}
        row_cursors: {type: array, items: {type: string}}
    FinishBackup:
      type: object
      required: [cut]
      properties:
        cut: {$ref: "#/components/schemas/Version"}
    FinishedBackup:
      type: object
      required: [newest]
      properties:
        newest: {$ref: "#/components/schemas/Version"}
    SetReadOnly:
      type: object
      required: [read_only]
      properties:
        read_only: {type: boolean}
        reason: {type: string}
    ReadOnlyState:
      type: object
      required: [read_only]
      properties:
        read_only: {type: boolean}
        version: {$ref: "#/components/schemas/Version"}
    ReadBackupRows:
      type: object
      required: [cursor]
      properties:
        cursor: {$ref: "#/components/schemas/Cursor"}
        renew: {type: boolean}
    BackupRows:
      type: object
      required: [data]
      properties:
        data: {type: string, contentEncoding: base64}
        cursor: {$ref: "#/components/schemas/Cursor"}
        signed: {$ref: "#/components/schemas/Signed"}
    ReadBackupHistory:
      type: object
      required: [up_to]
      properties:
        group: {type: integer, format: int64}
        after: {$ref: "#/components/schemas/Version"}
        up_to: {$ref: "#/components/schemas/Version"}
    BackupHistory:
      type: object
      required: [data, reached]
      properties:
        data: {type: string, contentEncoding: base64}
        reached: {$ref: "#/components/schemas/Version"}
    ReadBackupImage:
      type: object
      properties:
        group: {type: integer, format: int64}
        after: {$ref: "#/components/schemas/Signed"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    BackupImage:
      type: object
      required: [data]
      properties:
        data: {type: string, contentEncoding: base64}
        ends: {type: integer, description: "The object is whole: 1 is a bundle, 2 a part of the copy, and 3 some kits."}
        bundle: {type: string, contentEncoding: base64}
        signed: {$ref: "#/components/schemas/Signed"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Reason:
      type: object
      properties:
        reason: {type: string}
    Suspension:
      type: object
      required: [actor, suspended]
      properties:
        actor: {type: string}
        suspended: {type: boolean}
        reason: {type: string}
        by: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
        standby: {type: string, enum: [has_it, unconfirmed], description: "In the reply to a change, if there is a standby: whether a takeover would keep it."}
    NewPartition:
      type: object
      additionalProperties: false
      required: [prefix]
      properties:
        prefix: {type: string}
        reason: {type: string}
    Partitions:
      type: object
      required: [prefixes]
      properties:
        prefixes: {type: array, items: {type: string}}
    Suspensions:
      type: object
      required: [suspensions]
      properties:
        suspensions: {type: array, items: {$ref: "#/components/schemas/Suspension"}}
    NewToken:
      type: object
      required: [subject, roles]
      properties:
        subject: {type: string}
        roles: {$ref: "#/components/schemas/Roles"}
        prefixes: {type: array, items: {type: string}}
        ttl_s: {type: integer, format: int64, description: "A day if absent."}
    Token:
      type: object
      required: [token, id, expires]
      properties:
        token: {type: string}
        id: {type: string}
        expires: {$ref: "#/components/schemas/Time"}
    Revocation:
      type: object
      description: It has an id or a subject.
      properties:
        id: {type: string}
        subject: {type: string}
        keep:
          type: array
          items: {type: string}
          description: What the revoked tokens handed out ends too, but for the caller's token and those with these IDs. "provider" keeps the provider's settings.
        reason: {type: string}
    RoleRule:
      type: object
      required: [claim, value, roles]
      properties:
        claim: {type: string}
        value: {type: string}
        roles: {$ref: "#/components/schemas/Roles"}
        prefixes: {type: array, items: {type: string}}
    Provider:
      type: object
      required: [issuer, audience, rules]
      properties:
        issuer: {type: string}
        audience: {type: string}
        subject_claim: {type: string}
        subject_prefix: {type: string}
        clients: {type: array, items: {type: string}}
        email_domains: {type: array, items: {type: string}}
        rules: {type: array, items: {$ref: "#/components/schemas/RoleRule"}}
        reason: {type: string}
    SignInChange:
      type: object
      required: [version, time, generation]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
        generation: {type: integer, format: int64}
        standby: {type: string, enum: [has_it, unconfirmed], description: "In the reply to a change, if there is a standby: whether a takeover would keep it."}
    NodeStatus:
      type: object
      required: [name, zone, up, clock_offset_ms, shards_led, disk_free_bytes, disk_full, stored_bytes, cpu_s, elections]
      properties:
        standby: {type: boolean, description: It is in the standby.}
        name: {type: string}
        zone: {type: string}
        up: {type: boolean}
        clock_offset_ms: {type: number}
        clock_doubt_ms: {type: number, description: "How far its time may be from the agreed time. Over 10, writes with no causal token may sort out of order."}
        waiting_for_time: {type: string, description: "Why it serves nothing yet, while it does not know the time."}
        archived_bytes: {type: integer, format: int64, description: "The archived history of the shards that it leads."}
        uncopied_bytes: {type: integer, format: int64, description: "Its share of the history that is still to be copied from the backup that the cluster was restored from."}
        archive_problem: {type: string, description: "What is wrong with the archive, or with this node's work on it."}
        epoch: {type: integer, format: int64, description: How many recoveries its data has been through.}
        frozen: {type: boolean, description: It has stopped for a recovery that has yet to be committed.}
        fenced: {type: string, description: "Why its disk may not serve, and what will become of its data."}
        shards_led: {type: integer, format: int64}
        disk_free_bytes: {type: integer, format: int64}
        disk_full: {type: boolean}
        stored_bytes: {type: integer, format: int64}
        cpu_s: {type: number}
        elections: {type: integer, format: int64}
        machine: {type: string}
        state: {type: string}
        dead: {type: boolean}
        shards_held: {type: integer, format: int64}
        peers: {type: integer, format: int64}
        release: {type: string, description: The build that it runs.}
        oldest_format: {type: integer, format: int64}
        newest_format: {type: integer, format: int64}
    ReplicaStatus:
      type: object
      required: [node, state, term, applied_index]
      properties:
        node: {type: string}
        state: {type: string}
        term: {type: integer, format: int64}
        applied_index: {type: integer, format: int64}
        waiting_for: {type: array, items: {type: string}}
        needs_vouch: {type: boolean}
        format: {type: integer, format: int64}
    GroupStatus:
      type: object
      required: [first_shard, last_shard, replicas]
      properties:
        first_shard: {type: integer, format: int64}
        last_shard: {type: integer, format: int64}
        leader: {type: string}
        replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaStatus"}}
        moving: {type: boolean}
        shares_machine: {type: boolean}
    Status:
      type: object
      required: [cluster, shards, shards_available, nodes, groups]
      properties:
        cluster: {type: string}
        shards: {type: integer, format: int64}
        shards_available: {type: integer, format: int64}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupStatus"}}
        control: {$ref: "#/components/schemas/ControlStatus"}
        layout_version: {type: integer, format: int64}
        format: {type: integer, format: int64, description: The format that nodes write.}
        epoch: {type: integer, format: int64, description: How many recoveries the cluster has been through.}
        settings: {$ref: "#/components/schemas/Settings"}
        advice: {type: array, items: {type: string}, description: What an operator must do.}
        standby: {$ref: "#/components/schemas/StandbyStatus"}
    StandbyStatus:
      type: object
      required: [ready, lag_s]
      properties:
        ready: {type: boolean, description: It could take over now.}
        lacking: {type: string, description: Why not.}
        cut: {$ref: "#/components/schemas/Version"}
        lag_s: {type: number, description: "The age of the cut, up to which it has every change."}
        incomplete: {type: string, description: "What keeps it from being whole: it could not take over, it is far behind, or some mirror is not in step."}
        held_by: {type: string, description: What holds its cut back.}
    NodeAddress:
      type: object
      required: [name, grpc, http]
      properties:
        name: {type: string}
        grpc: {type: string}
        http: {type: string}
    GroupRoute:
      type: object
      required: [first_shard, replicas]
      properties:
        first_shard: {type: integer, format: int64}
        replicas: {type: array, items: {type: integer, format: int64}, description: "Indexes into nodes, the likeliest leader first."}
    Routes:
      type: object
      required: [shards, nodes, groups, routes_epoch]
      properties:
        shards: {type: integer, format: int64}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeAddress"}}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupRoute"}}
        routes_epoch: {type: integer}
        partitions: {type: array, items: {type: string}}
        standby_nodes: {type: array, items: {$ref: "#/components/schemas/NodeAddress"}, description: Go by their routes once those have a later epoch.}
        epoch: {type: integer, format: int64}
    PlanRecovery:
      type: object
      additionalProperties: false
      properties:
        leave_out: {type: array, items: {type: string}, description: Nodes to fence although they answer.}
        shift: {type: string, enum: [takeover, switch], description: Has the standby serve. A takeover is asked of one of its nodes.}
    RecoveryPlan:
      type: object
      required: [id, epoch, nodes, fenced, loses, groups]
      properties:
        id: {type: string}
        epoch: {type: integer, format: int64, description: The one that it begins.}
        nodes: {type: array, items: {type: string}, description: Those whose disks go on.}
        fenced: {type: array, items: {type: string}}
        loses: {type: boolean, description: Applying it takes accept_loss.}
        voids_tokens: {type: boolean}
        finalizes: {type: boolean, description: It also ends an upgrade.}
        cut: {$ref: "#/components/schemas/Version"}
        lag_s: {type: number, description: "For a takeover: the age of the cut, after which all is lost."}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupPlan"}}
    GroupPlan:
      type: object
      required: [first_shard, last_shard, verdict, source, replicas]
      properties:
        first_shard: {type: integer, format: int64}
        last_shard: {type: integer, format: int64}
        verdict: {type: string, enum: [proved, vouched, gap]}
        source: {type: string, description: The node whose log goes on.}
        replicas: {type: array, items: {type: string}}
        trusted: {type: array, items: {type: string}, description: The nodes whose disks must be intact.}
        why: {type: string, description: The reason for a gap.}
        kept_to: {$ref: "#/components/schemas/Version"}
        lacks_history_to: {$ref: "#/components/schemas/Version"}
    Recover:
      type: object
      additionalProperties: false
      required: [plan]
      properties:
        plan: {type: string, description: The ID of a plan that was made with the same leave_out.}
        leave_out: {type: array, items: {type: string}}
        accept_loss: {type: boolean}
        shift: {type: string, enum: [takeover, switch], description: As for the plan.}
        tokens: {type: string, enum: [keep, void], description: A takeover needs it.}
        reason: {type: string}
    Recovered:
      type: object
      required: [plan]
      properties:
        plan: {$ref: "#/components/schemas/RecoveryPlan"}
        token: {type: string, description: "Replaces the caller's, if that is now void."}
    Vouched:
      type: object
      required: [shards]
      properties:
        shards: {type: integer, format: int64}
        risk: {type: string}
        nodes: {type: array, items: {type: string}}
        still_waiting: {type: array, items: {type: string}, deprecated: true, description: Never sent.}
    Probe:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [ok]}
    NewJoinToken:
      type: object
      properties:
        ttl_s: {type: integer, format: int64}
        reason: {type: string}
    JoinToken:
      type: object
      required: [token, id, expires, addresses]
      properties:
        token: {type: string}
        id: {type: string}
        expires: {$ref: "#/components/schemas/Time"}
        addresses: {type: array, items: {type: string}}
    Configure:
      type: object
      description: Changes the settings that it gives, and must give one.
      properties:
        replace_after_s: {type: integer, format: int64}
        archive: {type: string, description: "An absolute path that every node shares, s3://BUCKET/PREFIX, or off."}
        keep_local_s: {type: integer, format: int64}
        least_groups: {type: integer}
        reason: {type: string}
    Settings:
      type: object
      required: [replace_after_s]
      properties:
        replace_after_s: {type: integer, format: int64}
        archive: {type: string, description: "Where old history goes. Absent while it all stays on the replicas."}
        keep_local_s: {type: integer, format: int64, description: "How long history, and a value that has been replaced, stay on the replicas."}
        least_groups: {type: integer, description: "Groups are split until there are this many or more. None are ever joined."}
        former_archives: {type: array, items: {type: string}, description: "Earlier archives, in which history is still looked for."}
    Finalized:
      type: object
      required: [format]
      properties:
        format: {type: integer, format: int64}
    NodeProgress:
      type: object
      required: [node, state, dead, shards_held]
      properties:
        node: {type: string}
        state: {type: string}
        dead: {type: boolean}
        shards_held: {type: integer, format: int64}
    ControlStatus:
      type: object
      required: [replicas]
      properties:
        leader: {type: string}
        replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaStatus"}}
        moving: {type: boolean}
        shares_machine: {type: boolean}
    Match: {type: string, enum: [any, only, exact], description: "How the lists of actors and fields apply."}
    Action: {type: string, enum: [keep, restore, merge, set]}
    ConflictFilter:
      type: object
      description: In actor and field, `(none)` stands for an empty list. One that is called `(none)` or `(more)` is named in double quotes.
      properties:
        kind: {$ref: "#/components/schemas/ConflictKind"}
        state: {$ref: "#/components/schemas/ConflictState"}
        prefix: {type: string}
        actor: {$ref: "#/components/schemas/Names"}
        field: {$ref: "#/components/schemas/Names"}
        match: {$ref: "#/components/schemas/Match"}
        mergeable: {type: boolean}
    ConflictQuery:
      type: object
      properties:
        filter: {$ref: "#/components/schemas/ConflictFilter"}
        values: {type: boolean}
        as_of: {$ref: "#/components/schemas/Bound"}
        limit: {type: integer}
        cursor: {$ref: "#/components/schemas/Cursor"}
    ConflictGroupQuery:
      type: object
      properties:
        filter: {$ref: "#/components/schemas/ConflictFilter"}
        as_of: {$ref: "#/components/schemas/Bound"}
        limit: {type: integer}
        by: {type: array, items: {type: string, enum: [kind, state, prefix, actors, fields, target_fields, mergeable]}}
    ConflictGroup:
      type: object
      required: [count, example]
      properties:
        kind: {$ref: "#/components/schemas/ConflictKind"}
        state: {$ref: "#/components/schemas/ConflictState"}
        prefix: {type: string}
        actors: {type: array, items: {type: string}}
        fields: {type: array, items: {type: string}}
        target_fields: {type: array, items: {type: string}}
        mergeable: {type: boolean}
        count: {type: integer, format: int64}
        example: {$ref: "#/components/schemas/Key"}
    ConflictGroups:
      type: object
      required: [as_of, total, other, groups]
      properties:
        as_of: {$ref: "#/components/schemas/Version"}
        total: {type: integer, format: int64}
        other: {type: integer, format: int64}
        groups: {type: array, items: {$ref: "#/components/schemas/ConflictGroup"}}
    PathStep:
      type: object
      required: [key, version, time]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
        actor: {type: string}
        op: {$ref: "#/components/schemas/Op"}
        run: {type: string}
        omitted: {type: integer, format: int64}
        target: {type: boolean}
        lost: {type: boolean, description: "The step lies in a gap, and so has no actor or op."}
    Path:
      type: object
      required: [as_of, steps]
      properties:
        as_of: {$ref: "#/components/schemas/Version"}
        steps: {type: array, items: {$ref: "#/components/schemas/PathStep"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Difference:
      type: object
      required: [field]
      properties:
        field: {type: string}
        before: {$ref: "#/components/schemas/Value"}
        after: {$ref: "#/components/schemas/Value"}
    Sample:
      type: object
      required: [key, version, time, actor, outcome, differences]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
        actor: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
        deleted: {type: boolean}
        differences: {type: array, items: {$ref: "#/components/schemas/Difference"}}
    NameCount:
      type: object
      required: [name, count]
      properties:
        name: {type: string}
        count: {type: integer, format: int64}
    Preview:
      type: object
      required: [rollback, as_of, samples, sampled, target_fields, later_actors, later_fields, mergeable]
      properties:
        rollback: {$ref: "#/components/schemas/Rollback"}
        as_of: {$ref: "#/components/schemas/Version"}
        samples: {type: array, items: {$ref: "#/components/schemas/Sample"}}
        deleted_keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        sampled: {type: integer, format: int64}
        target_fields: {type: array, items: {$ref: "#/components/schemas/NameCount"}}
        later_actors: {type: array, items: {$ref: "#/components/schemas/NameCount"}}
        later_fields: {type: array, items: {$ref: "#/components/schemas/NameCount"}}
        mergeable: {type: integer, format: int64}
    Resolve:
      type: object
      description: The value and others are for the action set.
      required: [key, action, if_version]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        action: {$ref: "#/components/schemas/Action"}
        if_version: {$ref: "#/components/schemas/Version"}
        value: {$ref: "#/components/schemas/Value"}
        reason: {type: string}
        others: {$ref: "#/components/schemas/Action"}
        as_of: {$ref: "#/components/schemas/Bound"}
        alone: {type: boolean}
    NewResolution:
      type: object
      required: [action]
      properties:
        filter: {$ref: "#/components/schemas/ConflictFilter"}
        action: {$ref: "#/components/schemas/Action"}
        as_of: {$ref: "#/components/schemas/Bound"}
        dry_run: {type: boolean}
        reason: {type: string}
        alone: {type: boolean}
    ResolutionCounts:
      type: object
      required: [matched, resolved, skipped, changed, not_mergeable]
      properties:
        matched: {type: integer, format: int64}
        resolved: {type: integer, format: int64}
        skipped: {type: integer, format: int64}
        changed: {type: integer, format: int64}
        not_mergeable: {type: integer, format: int64}
        linked: {type: integer, format: int64}
    Resolution:
      type: object
      required: [id, rollback, state, action, as_of, dry_run, started_by, counts, shards_done, shards]
      properties:
        id: {type: string}
        rollback: {type: string}
        state: {type: string, enum: [planning, planned, running, complete, cancelled]}
        filter: {$ref: "#/components/schemas/ConflictFilter"}
        action: {$ref: "#/components/schemas/Action"}
        as_of: {$ref: "#/components/schemas/Version"}
        dry_run: {type: boolean}
        alone: {type: boolean}
        started_by: {type: string}
        reason: {type: string}
        counts: {$ref: "#/components/schemas/ResolutionCounts"}
        deleted: {type: integer, format: int64}
        lost_actors: {type: array, items: {$ref: "#/components/schemas/NameCount"}}
        lost_fields: {type: array, items: {$ref: "#/components/schemas/NameCount"}}
        shards_done: {type: integer, format: int64}
        shards: {type: integer, format: int64}
    Resolutions:
      type: object
      required: [resolutions]
      properties:
        resolutions: {type: array, items: {$ref: "#/components/schemas/Resolution"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Skip:
      type: object
      required: [key, reason]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        reason: {type: string, enum: [changed, not_mergeable, linked]}
    Skips:
      type: object
      required: [skipped]
      properties:
        skipped: {type: array, items: {$ref: "#/components/schemas/Skip"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
    SetSecondOperator:
      type: object
      required: [required]
      properties:
        required: {type: boolean}
        reason: {type: string}
    SecondOperator:
      type: object
      required: [required]
      properties:
        required: {type: boolean}
        reason: {type: string}
        by: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        time: {$ref: "#/components/schemas/Time"}
