openapi: 3.1.0
info:
  title: Baton
  version: "6"
  description: |
    Every worker serves all of this, so a client may ask any of them. Only after the status 503 is it worth asking
    again, there or elsewhere, and every request is safe to repeat. Give a submission or an order the parameters `orders` and
    `command`, so that it is known for a repeat. Each answer has the header `Baton-Api`, with this
    description's version. A cluster that is not secured speaks plain HTTP, and asks for no token.

    Each answer also has the header `Baton-Cluster`: some numbers, with commas between them. Two workers are of one
    cluster if they have a number in common. A worker that has not joined yet may have none. An address can pass to
    another cluster, so a client that lives long should compare them.

    If a run reads data that the operator has restricted to groups, every request about it needs a token of those groups,
    or an admin's, and others get 403. A request's head may have 32 KiB and its body 2 MiB, or 12 MiB for new runs, queries, amendments and answers. The server closes a
    connection that has been idle for 30 s. Every request that needs a token is written to the audit log.

    In rows, a float that is not a finite number is the text `NaN`, `Infinity` or `-Infinity`.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: "https://{worker}"
    variables: {worker: {default: "127.0.0.1:7420"}}
security: [{token: []}]

paths:
  /health:
    get:
      operationId: health
      summary: "Whether the process is alive. It answers at once, whatever the state of the cluster."
      security: []
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /ready:
    get:
      operationId: ready
      summary: Whether the worker has joined the cluster. It waits up to 5 s for that.
      security: []
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /openapi.yaml:
    get:
      operationId: openapi
      summary: This description.
      security: []
      responses:
        "200": {description: Done., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Refused"}
  /metrics:
    get:
      operationId: metrics
      summary: "This worker's metrics, for Prometheus."
      responses:
        "200": {description: Done., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Refused"}
  /metrics/cluster:
    get:
      operationId: clusterMetrics
      summary: Metrics of all runs and workers, which name only the runs that the caller may read. Scrape it from one worker only.
      responses:
        "200": {description: Done., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs:
    get:
      operationId: runs
      summary: "The runs that the caller may read, the newest first. With no parameter it gives all, by id."
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}, description: "Only so many. A page that has fewer is the last."}
        - {name: after, in: query, schema: {type: string}, description: "`SUBMITTED_AT_MS:ID` of the last run of the page before."}
        - {name: owner, in: query, schema: {type: string}, description: "Only this person's."}
        - {name: name, in: query, schema: {type: string}, description: "Only those of the workflow with this name."}
        - {name: phase, in: query, schema: {enum: [queued, running, paused, finished, failed, cancelled]}, description: "Only those in this phase."}
        - {name: active, in: query, schema: {type: boolean}, description: "Only those that have not ended, or have yet to deliver."}
        - {name: ended_before_ms, in: query, schema: {type: integer}, description: "Only those that ended before this moment."}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/RunStatus"}}}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: submit
      summary: "Submits a workflow, and answers once that is durable."
      description: "If a run has the id already, no second one starts. If that run has another workflow or data root, the request is refused as invalid."
      parameters:
        - {name: orders, in: query, schema: {type: integer}, description: "How many orders the id has had: 0 for a new one. With it, a late copy of this request cannot start the run again after a delete."}
        - $ref: "#/components/parameters/command"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Submit"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/RunStatus"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}:
    get:
      operationId: status
      summary: One run.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/RunStatus"}}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: delete
      summary: Removes a run and all that it released. For its owner or an admin.
      description: The answer is 400 while a sink's table in PostgreSQL is not known to have every saved version.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/orders"
        - $ref: "#/components/parameters/command"
        - $ref: "#/components/parameters/meant"
        - {name: force, in: query, schema: {type: boolean}, description: Drop such versions for good.}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/{control}:
    post:
      operationId: control
      summary: "Pauses, resumes or cancels a run. For its owner or an admin."
      description: No version is saved after a pause or a cancel has been answered. `redeliver` has it delivered from its first version again, to the databases that have lost its progress. Only an admin may `prioritize` it, or take that back.
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: control, in: path, required: true, schema: {enum: [pause, resume, cancel, redeliver, prioritize, deprioritize]}}
        - $ref: "#/components/parameters/orders"
        - $ref: "#/components/parameters/command"
        - $ref: "#/components/parameters/meant"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/RunStatus"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/state:
    get:
      operationId: state
      summary: "Consecutive saved versions of the loop state. There may be more, or none yet."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/State"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/page:
    get:
      operationId: page
      summary: "The same, perhaps with the sinks' batches. A small sink's rows are in the page, and a large one's are listed."
      description: "The body is `Page` of crates/protocol/src/view.rs, in MessagePack. It is for Baton's own clients."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/wait_ms"
        - {name: sinks, in: query, schema: {type: boolean}, description: Whether to give the sinks' batches.}
      responses:
        "200": {description: Done., content: {application/vnd.msgpack: {}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/rows:
    get:
      operationId: rows
      summary: "The rows of one batch of a large sink, which a page has listed. The worker that wrote them has them on its disk, and any other relays them."
      description: "The body is a batch in the form of crates/columns/src/wire. It is for Baton's own clients."
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: uid, in: query, required: true, schema: {type: string}, description: The run's uid.}
        - {name: sink, in: query, required: true, schema: {type: integer}, description: "The sink's position, from 0."}
        - {name: offset, in: query, required: true, schema: {type: integer}, description: The rows before the batch in its version.}
        - {name: rows, in: query, required: true, schema: {type: integer}, description: The rows in the batch.}
        - {name: file, in: query, required: true, schema: {type: string}, description: "Its file, which also names the version."}
      responses:
        "200": {description: Done., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/role:
    get:
      operationId: role
      summary: What this worker has to do with the run. A client whose request is slow uses it to choose whom else to ask.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: string, enum: [none, replica, worker, coordinator]}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/explain:
    get:
      operationId: explain
      summary: "The run's plan, with what each part has done in the newest epoch."
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/show:
    get:
      operationId: show
      summary: What the run was given, which is all that its output depends on.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Provenance"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/files:
    get:
      operationId: files
      summary: Up to 1,000 files of the run's inputs, as they were fixed.
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: offset, in: query, schema: {type: integer, default: 0}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/FileList"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/cuts:
    get:
      operationId: cuts
      summary: The batches of the run's Kafka topics, in some consecutive saved versions.
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: from, in: query, schema: {type: integer}, description: "The first version. Left out, the oldest."}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/CutList"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/csv:
    get:
      operationId: csv
      summary: One saved version of a table, as `baton table --format csv` writes it. Over 16 MiB it is refused.
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: table, in: query, schema: {type: string}, description: "`sinks/NAME` or `state/NAME`. Left out, the first sink."}
        - $ref: "#/components/parameters/filter"
        - $ref: "#/components/parameters/sort"
        - $ref: "#/components/parameters/descending"
        - {name: version, in: query, schema: {type: integer}, description: "Left out, the newest that is saved."}
      responses:
        "200": {description: Done., content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/tables:
    get:
      operationId: tables
      summary: The run's state tables and sinks.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Tables"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/sinks/{sink}:
    get:
      operationId: released
      summary: A stretch of the rows that one saved version gave a sink.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/sink"
        - {name: version, in: query, schema: {type: integer}, description: "Left out, the newest that is saved."}
        - {name: offset, in: query, schema: {type: integer}, description: How many rows to pass over.}
        - {name: limit, in: query, schema: {type: integer}, description: "At most 1000. The answer also ends with the row that fills 32 MiB."}
        - $ref: "#/components/parameters/filter"
        - $ref: "#/components/parameters/sort"
        - $ref: "#/components/parameters/descending"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Released"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/sinks/{sink}/why:
    get:
      operationId: why
      summary: "The versions in which a key appears in a sink, and the state that was in force."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/sink"
        - $ref: "#/components/parameters/key"
        - {name: from, in: query, schema: {type: integer}, description: "The first version to search. Left out, 1."}
        - {name: to, in: query, schema: {type: integer}, description: The last.}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Why"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/sinks/{sink}/why-not:
    get:
      operationId: whyNot
      summary: The step at which a row dropped out on its way to a sink.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/sink"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/refresh"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/WhyNot"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/sinks/{sink}/diff/{other}:
    get:
      operationId: diff
      summary: The rows in which a sink differs between two runs. Over 16 MiB it is refused.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/sink"
        - {name: other, in: path, required: true, schema: {type: string}}
        - {name: key, in: query, required: true, schema: {type: array, items: {type: string}}, description: The columns that tell the rows apart.}
        - $ref: "#/components/parameters/version"
        - {name: other_version, in: query, schema: {type: integer}, description: The same for `other`.}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Difference"}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/preview/{step}:
    get:
      operationId: preview
      summary: The rows of any step in one version. The answer waits until they are computed.
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: step, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/version"
        - {name: where, in: query, schema: {type: string}, description: A SQL condition.}
        - {name: limit, in: query, schema: {type: integer}, description: "Left out, all rows are computed."}
        - $ref: "#/components/parameters/refresh"
        - $ref: "#/components/parameters/meant"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/fork:
    post:
      operationId: fork
      summary: "Begins a new run from a saved version of this one, and answers once that is durable."
      description: "`orders` and `command` are about the new run's id, as in a submission."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/meant"
        - $ref: "#/components/parameters/orders"
        - $ref: "#/components/parameters/command"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Fork"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/RunStatus"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/amend:
    post:
      operationId: amend
      summary: "Gives a live run new rows for a state table, and answers once that is durable. For its owner or an admin."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/meant"
        - {name: orders, in: query, schema: {type: integer}, description: "The run's `orders`, as last seen. If another has come since, the answer is 409."}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Amend"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: object, required: [version], properties: {version: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/turn:
    get:
      operationId: turn
      summary: "What a run with `next: {client: ...}` asks of its client. Read the rows from `state` and `sinks`, at that version."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/meant"
        - {name: wait_ms, in: query, schema: {type: integer}, description: "How long to wait while it asks nothing and has not ended, up to 30 s."}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/NextTurn"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/runs/{id}/answer:
    post:
      operationId: answer
      summary: "Answers a turn, and returns once its iteration has a durable answer. The first counts, so it is safe to repeat. For the run's owner or an admin."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/meant"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TurnAnswer"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: object, required: [taken], properties: {taken: {type: boolean, description: Whether the answer that counts has these rows.}}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/sweeps:
    post:
      operationId: sweep
      summary: Submits a run for each combination of some parameters' values. The same request again starts none twice.
      description: "`orders` counts those of all earlier runs that had these runs' ids, and is 0 if the ids are new."
      parameters:
        - $ref: "#/components/parameters/orders"
        - $ref: "#/components/parameters/command"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Sweep"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: array, items: {type: object, required: [id, params]}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/checks:
    post:
      operationId: check
      summary: Finds a workflow's errors as a submission would, and runs nothing.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Submit"}}}}
      responses:
        "200": {description: It is valid., content: {application/json: {schema: {$ref: "#/components/schemas/Outline"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/queries:
    post:
      operationId: query
      summary: Answers a query, and saves nothing. Hanging up ends it.
      description: >-
        The answer begins once it is computed, and `Baton-Rows` says how many rows it has. If a worker fails after that, the
        connection is closed without the last chunk. So HTTP/1.0, which has no chunks, is refused.
        In a diagnostic, the query's lines count on from the workflow's.
      parameters:
        - {name: format, in: query, schema: {enum: [json, csv, arrow, frames], default: json}, description: "`frames` is only for Baton's own client."}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
      responses:
        "200":
          description: The rows. JSON has an object on each line.
          content: {application/x-ndjson: {}, text/csv: {}, application/vnd.apache.arrow.stream: {}, application/octet-stream: {}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/addresses:
    get:
      operationId: addresses
      summary: "Where every worker is, but for those that were drained or forgotten. None of them is called, so this is cheap in a fleet of any size."
      parameters:
        - {name: unlike, in: query, schema: {type: string}, description: "The answer may then wait up to 30 s for another list than this one: the first 128 bits of the BLAKE3 of its addresses, joined by commas, in hex."}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/WorkerAddress"}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/workers:
    get:
      operationId: workers
      summary: "Every worker, by name."
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/WorkerStatus"}}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/workers/{name}/drain:
    post:
      operationId: drain
      summary: Asks a worker to hand over its work and its copies. For an admin.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: life, in: query, schema: {type: integer}, description: "The process that is meant. Any other number, such as 0, is refused as `outdated`."}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/workers/{name}/forget:
    post:
      operationId: forget
      summary: Declares a worker gone for good, so that no recovery of the catalog waits for it. For an admin.
      description: While a recovery waits, the token must be made for it. The refusal says how.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: life, in: query, schema: {type: integer}, description: "The process that is meant. Any other number, such as 0, is refused as `outdated`."}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/whoami:
    get:
      operationId: whoami
      summary: Whose the token is, and which groups it has.
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Caller"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restrictions:
    get:
      operationId: restrictions
      summary: "The restrictions of the caller's groups, in force or lifted. An admin gets all."
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Restrictions"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restrictions/lift:
    post:
      operationId: lift
      summary: "Lifts the restrictions with this name for the runs that are submitted from now on, and gives them. For an admin."
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Lift"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Restrictions"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/tokens/revoke:
    post:
      operationId: revoke
      summary: Stops honouring someone's tokens. For an admin.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Revoke"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/tokens/scope:
    get:
      operationId: tokenScope
      summary: "What a new token must name. For `baton token`, or an admin."
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}, description: "Whose token."}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/Scope"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/backup:
    get:
      operationId: backupFacts
      summary: "What a backup has beside the runs. All requests of backups and restores are for an admin."
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/ClusterFacts"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/backup/runs:
    get:
      operationId: backupRuns
      summary: "Some runs with the names of their files, by id."
      parameters:
        - {name: after, in: query, schema: {type: string}, description: "The `next_after` of the page before."}
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/BackupPage"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/backup/runs/{id}/pin:
    post:
      operationId: pin
      summary: "Keeps the files of a run's newest saved version for 20 s."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/holder"
      responses:
        "200": {description: Done., content: {application/json: {schema: {$ref: "#/components/schemas/RunBackup"}}}}
        default: {$ref: "#/components/responses/Refused"}
    put:
      operationId: renewPin
      summary: "Keeps them for another 20 s."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/holder"
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}
    delete:
      operationId: unpin
      summary: "Lets them go."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/holder"
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/backup/runs/{id}/file:
    get:
      operationId: backupFile
      summary: "One of a run's files."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/generation"
        - $ref: "#/components/parameters/file"
      responses:
        "200": {description: Done., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restore:
    get:
      operationId: restoredBackup
      summary: "The newest backup that the cluster may have runs from."
      responses:
        "200": {description: "Its `number` and `contents`.", content: {application/json: {schema: {type: [object, "null"]}}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: beginRestore
      summary: "Stops the deliveries of a new cluster, and gives it the revocations."
      parameters:
        - {name: number, in: query, schema: {type: integer}, description: "The backup's."}
        - {name: contents, in: query, schema: {type: string}, description: "The digest of its list of runs."}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ClusterFacts"}}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restore/runs/{id}/file:
    put:
      operationId: restoreFile
      summary: "At most 1 MiB of a file. Send all parts to one worker, in order."
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/generation"
        - $ref: "#/components/parameters/file"
        - {name: offset, in: query, schema: {type: integer}, description: "Where the part begins."}
        - {name: bytes, in: query, schema: {type: integer}, description: "The file's size."}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restore/runs:
    post:
      operationId: restoreRun
      summary: "Adds a run whose files have been restored. The body is its `record`."
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses:
        "200": {description: "False if it was added before, and has been deleted.", content: {application/json: {schema: {type: boolean}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restore/allow-delivery:
    post:
      operationId: allowDelivery
      summary: "Lets a restored cluster deliver to databases."
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: "null"}}}}
        default: {$ref: "#/components/responses/Refused"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: From `baton token`.}
  parameters:
    id: {name: id, in: path, required: true, schema: {type: string}}
    holder: {name: holder, in: query, required: true, schema: {type: integer}, description: "A random number of the backup's own."}
    generation: {name: generation, in: query, required: true, schema: {type: integer}, description: "That of the backup's `run`."}
    file: {name: file, in: query, required: true, schema: {type: string}, description: "`GROUP-EPOCH-VERSION-DIGEST`, of one of its `files`."}
    sink: {name: sink, in: path, required: true, schema: {type: string}}
    from: {name: from, in: query, schema: {type: integer, minimum: 1}, description: "The first version. Left out, the newest that is saved."}
    key: {name: key, in: query, required: true, schema: {type: array, items: {type: string}}, description: "`VALUE` or `COLUMN=VALUE`."}
    version: {name: version, in: query, schema: {type: integer}, description: "A saved one, or the one in which the run has failed. Left out, the newest that is saved."}
    refresh: {name: refresh, in: query, schema: {type: array, items: {type: string}}, description: The inputs to read as they are now.}
    filter: {name: filter, in: query, schema: {type: string}, description: "`COLUMN=VALUE`, or a text that some value must contain. Other conditions are refused. Like `sort`, it is for tables of up to 16 MiB."}
    sort: {name: sort, in: query, schema: {type: string}, description: A column.}
    descending: {name: descending, in: query, schema: {type: boolean}}
    wait_ms: {name: wait_ms, in: query, schema: {type: integer}, description: How long to wait for it to be saved. At most 30 s count.}
    orders: {name: orders, in: query, schema: {type: integer}, description: "The run's `orders`, as last seen. If another has come since, the answer is 503, or 409 if `command` is given."}
    command: {name: command, in: query, schema: {type: integer, minimum: 0}, description: "A random number below 2^64, the same in every attempt. Together with `orders`, which changes only after a 409, it has the request carried out at most once."}
    meant: {name: uid, in: query, schema: {type: string}, description: "The run's `uid`. If another run has the id by now, the answer is 404."}
  responses:
    Refused:
      description: Not done; but after 503, a change may or may not have been made.
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}
  schemas:
    Scope:
      type: object
      properties:
        cluster: {type: string, description: The cluster's identity.}
        revocation: {type: integer, description: "The number of the last revocation that concerns the name, or 0."}
        copy: {type: string, description: "If this is a copy of that cluster, its identity."}
        term: {type: integer, description: A closed catalog's term.}
    ClusterFacts:
      type: object
      properties:
        cluster: {type: string, description: The cluster's identity.}
        revoked: {type: object, description: "By name, the number of its last revocation."}
        restrictions: {$ref: "#/components/schemas/Restrictions"}
        descent: {type: object, description: What tells it from a copy of its folders.}
    BackupPage:
      type: object
      properties:
        runs: {type: array, items: {$ref: "#/components/schemas/RunBackup"}}
        unlisted: {type: array, items: {type: string}, description: "The ids of further runs, which must be pinned first."}
        next_after: {type: [string, "null"], description: Null on the last page.}
    RunBackup:
      type: object
      properties:
        run: {type: object, description: Its `id` and `generation`.}
        record: {type: object, description: To be passed on as it is.}
        files: {type: array, items: {type: object}}
    Refusal:
      type: object
      minProperties: 1
      maxProperties: 1
      properties:
        invalid: {type: string, description: "400. The request makes no sense, or does not fit the run's phase."}
        unauthenticated: {type: string, description: 401. The token is missing or bad.}
        forbidden: {type: string, description: "403. Only the run's owner, an admin or certain groups may do that; or the request is from another site's page."}
        not_found: {type: string, description: 404. There is no such thing.}
        outdated: {type: integer, description: "409. The request has not been carried out, as the id has had other orders. To go on, quote this number as `orders`, or for a worker as `life`."}
        diagnostics: {type: array, items: {$ref: "#/components/schemas/Diagnostic"}, description: 422. The workflow has errors.}
        unavailable: {type: string, description: 503. This worker cannot answer now.}
    Diagnostic:
      type: object
      required: [line, column, cause, hint]
      properties:
        line: {type: integer}
        column: {type: integer}
        cause: {type: string}
        hint: {type: string}
        mend:
          type: [object, "null"]
          description: What `check --fix` does about it.
          required: [edits, note]
          properties:
            note: {type: string}
            edits: {type: array, items: {type: object, required: [line, column, old, new], properties: {line: {type: integer}, column: {type: integer}, old: {type: string}, new: {type: string}}}}
    Health:
      type: object
      required: [version]
      properties:
        version: {type: string, description: Baton's release.}
    Caller:
      type: object
      required: [name, admin, groups, now_ms]
      properties:
        name: {type: [string, "null"], description: Null if the cluster is not secured.}
        admin: {type: boolean}
        groups: {type: array, items: {type: string}}
        now_ms: {type: integer, description: "The worker's time of day, in milliseconds since 1970."}
    Restrictions:
      type: object
      properties:
        data: {type: array, items: {$ref: "#/components/schemas/Restriction"}}
        connections: {type: array, items: {$ref: "#/components/schemas/Restriction"}}
    Restriction:
      type: object
      required: [name, real_name, groups]
      properties:
        name: {type: string, description: "A folder, an S3 prefix or a connection."}
        real_name: {type: string, description: Where symbolic links lead from there.}
        groups: {type: array, items: {type: string}}
        lifted_at_ms: {type: integer, description: Left out while it is in force.}
    Lift:
      type: object
      required: [name]
      properties:
        name: {type: string, description: "A restriction's `name` or `real_name`."}
    Revoke:
      type: object
      required: [name, up_to_ms]
      properties:
        name: {type: string}
        up_to_ms: {type: integer, description: "Now, in milliseconds since 1970. The same again revokes no newer token."}
    Submit:
      type: object
      required: [id, workflow, data]
      properties:
        id: {type: string, pattern: "^[A-Za-z0-9_-][A-Za-z0-9_.-]{0,127}$", description: Chosen by the client.}
        workflow: {type: string, description: The text of the workflow file.}
        data: {type: string, description: "The data root, as every worker sees it."}
        params:
          description: "Values for the workflow's `params`. A string is read as the type of its parameter's default, so a date is \"2024-02-29\"."
          type: object
          additionalProperties: {type: [boolean, number, string]}
        models: {$ref: "#/components/schemas/SentModels"}
        owner: {type: string, description: A secured cluster goes by the token instead.}
        workers: {type: [integer, "null"], description: "How many to use. Left out, the size of the input decides."}
    Outline:
      type: object
      required: [name, iterations, inputs, sinks, tables, unseen_rules]
      properties:
        name: {type: string}
        iterations: {type: [integer, "null"], description: "The most that it runs, unless it is endless."}
        inputs: {type: integer}
        sinks: {type: integer}
        tables:
          description: "Its steps, state and carried tables."
          type: array
          items:
            type: object
            required: [kind, name, columns]
            properties:
              kind: {type: string}
              name: {type: string}
              columns: {description: The name and the type of each., type: array, items: {type: array, items: {type: string}}}
        unseen_rules: {description: "Each rule set with rules that only a run can check, and which those are.", type: array, items: {type: array, items: {type: string}}}
    Query:
      type: object
      required: [sql]
      properties:
        sql: {type: string, description: "One `SELECT`, `DESCRIBE` or `SUMMARIZE`, in which a path in quotes is a table."}
        data: {type: string, description: "The data root, as every worker sees it."}
        workflow: {type: string, description: "The text of a workflow, whose tables it may read as they are in iteration 1."}
        tables: {type: object, additionalProperties: {type: string}, description: Paths that it may read by these names.}
        params: {type: object, additionalProperties: {type: [boolean, number, string]}, description: "Values for the workflow's `params`."}
        models: {$ref: "#/components/schemas/SentModels"}
        owner: {type: string, description: A secured cluster goes by the token instead.}
        workers: {type: [integer, "null"], description: "How many to use. Left out, the size of the input decides."}
    RunStatus:
      type: object
      required: [id, uid, name, owner, phase, saved_version, reason, place, iterations, epoch, coordinator, workers, submitted_at_ms, orders, deliveries, unconfirmed]
      properties:
        id: {type: string}
        uid: {type: string, description: Tells it from a deleted run that had the same id.}
        name: {type: string, description: The workflow's name.}
        owner: {type: string}
        phase: {enum: [queued, running, paused, finished, failed, cancelled]}
        saved_version: {type: integer, description: "The newest, or 0."}
        oldest_version: {type: integer, description: "The oldest that can be read: 1, unless it is a fork, or `retain` has let older ones go."}
        reason: {type: [string, "null"], description: "Why it is waiting, paused or failed. A failed run's error may quote its data; a list of runs has a summary that does not."}
        reason_code: {type: [string, "null"], description: "A stable name for the kind of reason. `baton reasons` lists them."}
        place: {type: [integer, "null"], description: "Its place in the queue, from 1."}
        iterations: {type: [integer, "null"], description: The most that may run. Null for an endless run.}
        epoch: {type: [integer, "null"], description: "Counts the attempts, and never goes back. It is null while a restarted catalog cannot confirm it."}
        coordinator: {type: [string, "null"], description: The worker that coordinates the run and holds its Loop End.}
        workers: {type: array, items: {type: string}}
        submitted_at_ms: {type: integer}
        lag_ms: {type: [integer, "null"], description: "For a run that reads Kafka and has not ended: how long ago the first batch ended that it has yet to save."}
        expected_end_ms: {type: [integer, "null"], description: "While it is queued or running, when it is expected to finish. Null for an endless run, or one with a stream."}
        began_at_ms: {type: [integer, "null"], description: When it first left the queue.}
        ended_at_ms: {type: [integer, "null"], description: "When it finished, failed or was cancelled."}
        ended_by: {enum: [until, iterations, null], description: "Why it finished. Null before that, or if release 0.1 has finished it."}
        converged: {type: [boolean, "null"], description: "Whether its `until` came true, if it has one and `ended_by` is known."}
        orders: {type: integer, description: "How many submissions, deletes and other orders this id has had."}
        deliveries: {type: array, items: {$ref: "#/components/schemas/Delivery"}}
        unconfirmed: {type: boolean, description: "The catalog had no quorum, so this is only the newest that workers have seen."}
        priority: {type: boolean, description: Whether an admin has let it go before other runs.}
        settings: {type: string, description: "Its parameters, as in `rate=0.5, target=400`. A long line is cut short."}
        parent: {type: [object, "null"], description: "For a fork, the `run` and the `version` that it goes on from."}
    Delivery:
      type: object
      required: [sink, connection, table, version, reason, rows_not_taken]
      properties:
        sink: {type: string}
        connection: {type: string, description: "For a run's Nth Delta or Iceberg table, `delta.N` or `iceberg.N`. For Kafka, `kafka.NAME`."}
        table: {type: string, description: "Its name or a topic's, a Delta table's path, or `CATALOG:NAME`."}
        key: {type: array, items: {type: string}, description: The columns by which a row replaces another.}
        partition_by: {type: array, items: {type: string}, description: The columns by which a Delta table is partitioned.}
        version: {type: integer, description: "The newest that the table was seen to have, or 0."}
        reason: {type: [string, "null"], description: Why delivery waits.}
        rows_not_taken: {type: [integer, "null"], description: How many rows a trigger has dropped or put elsewhere. Null if the database has not said.}
        values_adjusted: {type: [integer, "null"], description: How many values have lost nanoseconds or a U+0000.}
        rows_outdated: {type: [integer, "null"], description: "With a key, how many rows have given way to a later run's, in some columns or in all."}
        is_overtaken: {type: boolean, description: Whether the reason only says that another cluster has delivered more than the run has ended with.}
    Provenance:
      type: object
      required: [id, uid, owner, submitted_at_ms, workflow, params, data, inputs, parent, amendments]
      properties:
        id: {type: string}
        uid: {type: string}
        owner: {type: string}
        submitted_at_ms: {type: integer}
        workflow: {type: string, description: The text of the workflow file.}
        params: {type: object, description: "Every parameter, with the value that the run uses."}
        data: {type: string, description: The data root.}
        inputs: {type: array, items: {$ref: "#/components/schemas/FixedInput"}}
        refreshes: {type: array, items: {$ref: "#/components/schemas/RefreshedInput"}}
        parent: {type: [object, "null"], description: "For a fork, the `run` and the `version` that it goes on from."}
        cuts: {type: array, items: {$ref: "#/components/schemas/TopicCut"}, description: Those of the newest 20 saved versions.}
        offsets:
          type: array
          description: What it has read of each topic, in the saved versions that it still has.
          items:
            type: object
            properties:
              input: {type: string}
              first_version: {type: integer}
              last_version: {type: integer}
              start: {type: array, items: {type: integer}, description: "For each partition, the first offset."}
              end: {type: array, items: {type: integer}, description: The one after the last.}
              held_back: {type: integer, description: That of the newest version's cut.}
        given_state: {type: array, items: {type: string}, description: The state tables whose rows it was given when it was forked.}
        amendments: {type: array, items: {$ref: "#/components/schemas/Amendment"}}
    RefreshedInput:
      type: object
      required: [input, version, last_version, at_ms, table_version, rows, digest]
      properties:
        input: {type: string}
        version: {type: integer, description: The first version that reads it as it was fixed then.}
        last_version: {type: integer}
        at_ms: {type: integer}
        table_version: {type: [integer, "null"], description: "Of a Delta or Iceberg table, or of another run."}
        rows: {type: integer}
        digest: {type: string}
    Amendment:
      type: object
      required: [id, version, table, by, at_ms, void, replaced]
      properties:
        id: {type: string}
        version: {type: integer, description: The version that has its rows.}
        table: {type: string}
        by: {type: string}
        at_ms: {type: integer}
        void: {type: boolean, description: The run has ended before that version.}
        replaced: {type: boolean, description: A later amendment is for the same table and version.}
    Fork:
      type: object
      required: [id, version]
      properties:
        id: {type: string, description: The new run's.}
        version: {type: integer, description: The saved version to go on from.}
        workflow: {type: [string, "null"], description: The text of another file.}
        params: {type: object, additionalProperties: {type: [boolean, number, string]}}
        state: {type: object, additionalProperties: {$ref: "#/components/schemas/GivenRows"}, description: By state table.}
        models: {$ref: "#/components/schemas/SentModels"}
        refresh: {type: array, items: {type: string}, description: The inputs to fix anew.}
        deliver: {type: boolean, description: Whether its sinks go to their databases.}
        owner: {type: string}
    Amend:
      type: object
      required: [id, table, rows]
      properties:
        id: {type: string, description: The same again amends nothing.}
        table: {type: string}
        rows: {$ref: "#/components/schemas/GivenRows"}
        by: {type: string, description: A secured cluster goes by the token instead.}
    NextTurn:
      type: object
      required: [status, turn]
      properties:
        status: {$ref: "#/components/schemas/RunStatus"}
        turn:
          type: [object, "null"]
          required: [iteration, digest, tables]
          properties:
            iteration: {type: integer, description: The newest saved version. The answer is for the next.}
            digest: {type: string, description: Stands for the run and all its rows so far.}
            tables: {type: object, additionalProperties: {type: array, items: {type: string}}, description: "The state tables to answer with, each with the sinks that it is made from."}
    TurnAnswer:
      type: object
      required: [iteration, digest, state]
      properties:
        iteration: {type: integer}
        digest: {type: string, description: "The turn's. With any other, the answer is refused."}
        state: {type: object, additionalProperties: {$ref: "#/components/schemas/GivenRows"}, description: Each of the turn's tables.}
    SentModels:
      type: object
      description: By name. Each takes the place of the workflow's path for it, or of a fork's parent's model.
      maxProperties: 64
      additionalProperties: {type: string, description: "A model's file, which may be compressed with gzip, in Base64."}
    GivenRows:
      type: object
      description: The request may have 12 MiB.
      minProperties: 1
      maxProperties: 1
      properties:
        json: {type: array, items: {type: object}}
        arrow: {type: string, description: "An Arrow IPC stream, which may be compressed, in Base64."}
    Sweep:
      type: object
      required: [id, workflow, data, values]
      properties:
        id: {type: string, description: "The runs are called `ID-1`, `ID-2` and so on."}
        workflow: {type: string}
        data: {type: string}
        values: {type: object, additionalProperties: {type: array}, description: By parameter. At most 256 combinations.}
        models: {$ref: "#/components/schemas/SentModels"}
        deliver: {type: boolean}
        owner: {type: string}
        workers: {type: [integer, "null"]}
    Preview:
      type: object
      required: [version, table, scratch]
      properties:
        version: {type: integer}
        table: {$ref: "#/components/schemas/Rows"}
        scratch: {type: string, description: "A run whose sink `query 1` has the rows beyond the first 1000 too, for ten minutes."}
    WhyNot:
      type: object
      required: [version, key, step, from, found, in_force, carried, path]
      properties:
        version: {type: integer}
        key: {type: array, description: Columns and values.}
        step: {type: string, description: The first table on the way that lacks the row.}
        from: {type: [string, "null"], description: "The table before it, if there is one."}
        found: {$ref: "#/components/schemas/Rows"}
        in_force: {type: array, items: {$ref: "#/components/schemas/InForce"}}
        carried: {type: array, items: {type: string}}
        path: {type: array, description: "Each table on the way, with whether it has the row."}
    Difference:
      type: object
      required: [change, key, before, after]
      properties:
        change: {enum: [entered, left, changed]}
        key: {description: "Its value, or a list if it has several columns."}
        before: {type: [object, "null"]}
        after: {type: [object, "null"]}
    FixedInput:
      type: object
      description: Of a stream, its first batch.
      required: [name, path, version, columns, unread_columns, rows, bytes, digest, file_count, files]
      properties:
        name: {type: string}
        path: {type: string}
        version: {type: [integer, "null"], description: Of a Delta table.}
        columns: {type: array, items: {type: array, items: {type: string}}, description: Each one's name and Arrow type.}
        unread_columns: {type: array, items: {type: string}, description: The digests of large Parquet files leave these out.}
        rows: {type: integer}
        bytes: {type: integer}
        digest: {type: string, description: "Of the files that are read, and of a Delta table's id and version."}
        file_count: {type: integer}
        files: {type: array, items: {$ref: "#/components/schemas/FixedFile"}, description: "The first ones: at most 1,000 in all inputs."}
    CutList:
      type: object
      properties:
        uid: {type: string}
        saved_version: {type: integer}
        cuts: {type: array, items: {$ref: "#/components/schemas/TopicCut"}}
    TopicCut:
      type: object
      description: One version's batch of one input from Kafka.
      properties:
        input: {type: string}
        version: {type: integer}
        topic_id: {type: string}
        until_ms: {type: integer, description: The timestamp at which the batch ends.}
        at_ms: {type: integer, description: When its end was found.}
        held_back: {type: integer, description: "After a run's last iteration: so many unread records are known to be dated before `until_ms`."}
        partitions:
          type: array
          items:
            type: object
            properties:
              start: {type: integer, description: The first offset.}
              end: {type: integer, description: The one after the last.}
              records: {type: integer, description: How many of those have a committed record.}
              dated_ahead: {type: integer, description: How many of those were dated too far ahead to end the batch.}
              bytes: {type: integer}
              digest: {type: string, description: "Of the records' offsets, timestamps and values."}
              after: {type: [object, "null"], description: "The `offset` and `digest` of the last committed record before these."}
              last: {type: [object, "null"], description: Those of the last before `end`.}
    FixedFile:
      type: object
      required: [input, path, bytes, digest, pruned, etag, version_id]
      properties:
        input: {type: string}
        path: {type: string}
        bytes: {type: integer}
        digest: {type: string, description: "Of its path and size, and outside a Delta table of its contents or ETag."}
        pruned: {type: boolean, description: "Whether the workflow's filters have excluded it. In a folder, its digest then need not cover its contents."}
        etag: {type: [string, "null"], description: In S3.}
        version_id: {type: [string, "null"], description: In a bucket that keeps versions.}
    FileList:
      type: object
      required: [uid, total, files]
      properties:
        uid: {type: string}
        total: {type: integer}
        files: {type: array, items: {$ref: "#/components/schemas/FixedFile"}}
    WorkerAddress:
      type: object
      required: [host, address]
      properties:
        host: {type: string}
        address: {type: string}
    WorkerStatus:
      type: object
      required: [name, machine, host, address, up, version, reason, draining, drained]
      properties:
        name: {type: string}
        machine: {type: string, description: Its label.}
        host: {type: string}
        address: {type: string}
        up: {type: boolean, description: Whether it answered just now.}
        version: {type: [string, "null"], description: "If so, the number of its release."}
        reason: {type: [string, "null"], description: "Why it did not, why it is left out all the same, or for whom it keeps old files."}
        draining: {type: boolean}
        drained: {type: boolean, description: Whether it can be stopped.}
        speed_percent: {type: [integer, "null"], description: "How fast it has lately computed, against the median worker."}
        slow: {type: boolean, description: Whether that is under 65.}
        load_percent: {type: [integer, "null"], description: How much of the time its compute threads have lately had work.}
        resident_bytes: {type: [integer, "null"], description: The size of its process.}
        memory_bytes: {type: [integer, "null"], description: Its budget.}
    State:
      type: object
      required: [status, versions]
      properties:
        status: {$ref: "#/components/schemas/RunStatus"}
        versions: {type: array, items: {$ref: "#/components/schemas/StateVersion"}}
    StateVersion:
      type: object
      required: [version, tables]
      properties:
        version: {type: integer}
        tables: {type: object, additionalProperties: {type: array, items: {type: object}}, description: "Rows, by table."}
    Tables:
      type: object
      required: [state, sinks]
      properties:
        steps: {type: array, items: {type: string}, description: The names of the steps and of the carried tables.}
        state: {type: array, items: {$ref: "#/components/schemas/StateTable"}}
        sinks: {type: array, items: {$ref: "#/components/schemas/Sink"}}
    StateTable:
      type: object
      required: [name, columns, is_rule_set]
      properties:
        name: {type: string}
        columns: {type: array, items: {type: string}}
        is_rule_set: {type: boolean}
        client: {type: [array, "null"], items: {type: string}, description: "If a client gives its next version: the sinks which that is shown."}
    Sink:
      type: object
      required: [name, columns, key, rules_hit, carried]
      properties:
        name: {type: string}
        columns: {type: array, items: {type: string}}
        key: {type: string, description: The column that a key without a name stands for.}
        rules_hit: {type: array, items: {type: array, prefixItems: [{type: string}, {type: string}], items: false}, description: "Columns, each with its rule set."}
        carried: {type: array, items: {type: string}, description: The carried tables that its rows are made from.}
    Rows:
      type: object
      required: [columns, rows, total]
      properties:
        columns: {type: array, items: {type: string}}
        rows: {type: array, items: {type: object}}
        total: {type: integer, description: With those that were left out.}
    Released:
      type: object
      required: [version, table]
      properties:
        version: {type: integer}
        table: {$ref: "#/components/schemas/Rows"}
    Why:
      type: object
      required: [status, key, appearances, next]
      properties:
        status: {$ref: "#/components/schemas/RunStatus"}
        key: {type: array, items: {type: array, prefixItems: [{type: string}, {type: string}], items: false}, description: Columns and values.}
        appearances: {type: array, items: {$ref: "#/components/schemas/Appearance"}}
        first: {type: integer, description: The first version that was searched.}
        next: {type: integer, description: The version to go on from.}
    Appearance:
      type: object
      required: [version, found, in_force, carried]
      properties:
        carried: {type: array, items: {type: string}, description: "The carried tables that had a say too. A preview gives their rows."}
        version: {type: integer}
        found: {$ref: "#/components/schemas/Rows"}
        in_force: {type: array, items: {$ref: "#/components/schemas/InForce"}}
    InForce:
      type: object
      required: [name, matched_by, hits, table]
      properties:
        name: {type: string, description: A state table.}
        matched_by: {type: array, items: {type: string}, description: Its rows agree with the sink's in these columns.}
        hits: {type: [integer, "null"], description: How many rules hit. They come first.}
        table: {$ref: "#/components/schemas/Rows"}
    Explanation:
      type: object
      required: [status, first_version, epochs, versions, absent, replans, once, in_loop, iterations, stages, edges]
      properties:
        status: {$ref: "#/components/schemas/RunStatus"}
        first_version: {type: integer, description: The first that the figures cover.}
        epochs: {type: integer, description: How many they cover.}
        versions: {type: integer, description: How many iterations they cover. One that was done again counts again.}
        absent: {type: array, items: {type: string}, description: Workers whose figures are missing.}
        replans: {type: array, items: {$ref: "#/components/schemas/Replan"}, description: Its changes of plan. The figures are of the newest plan.}
        once: {$ref: "#/components/schemas/Part"}
        in_loop: {$ref: "#/components/schemas/Part"}
        iterations: {type: array, items: {$ref: "#/components/schemas/Iteration"}, description: Up to 32 of the epoch's newest. A run that has ended keeps none.}
        stages: {type: array, items: {$ref: "#/components/schemas/Stage"}}
        edges: {type: array, items: {$ref: "#/components/schemas/Edge"}}
    Iteration:
      type: object
      required: [version, opened_s, workers]
      properties:
        version: {type: integer}
        opened_s: {type: number, description: "When the coordinator opened it, since its epoch began."}
        workers: {type: array, items: {$ref: "#/components/schemas/Share"}}
    Share:
      type: object
      required: [worker, late_s, elapsed_s, busy_s]
      properties:
        worker: {type: string}
        late_s: {type: number, description: How much longer the Open marker took to reach it than the quickest one has.}
        elapsed_s: {type: number, description: From that marker to its Checkpoint.}
        busy_s: {type: number, description: "For how long its threads were busy, on average."}
    Replan:
      type: object
      required: [epoch, after, reason]
      properties:
        epoch: {type: integer, description: The epoch that it ended.}
        after: {type: integer, description: The version that was saved by then.}
        reason: {type: string}
    Part:
      type: object
      required: [elapsed_s, steps, workers]
      properties:
        elapsed_s: {type: number}
        steps: {type: array, items: {$ref: "#/components/schemas/Step"}, description: The dearest first.}
        workers: {type: array, items: {$ref: "#/components/schemas/Effort"}, description: The busiest first.}
    Step:
      type: object
      required: [name, rows, bytes, network_bytes, busy_s]
      properties:
        name: {type: string}
        rows: {type: integer}
        bytes: {type: integer}
        network_bytes: {type: integer}
        busy_s: {type: number, description: "Compute threads' time, added up."}
    Effort:
      type: object
      required: [worker, busy_s, network_bytes, sorted_rows]
      properties:
        worker: {type: string}
        busy_s: {type: number}
        network_bytes: {type: integer}
        sorted_rows: {type: integer}
    Stage:
      type: object
      required: [when, title, input, rows, bytes, scanned, busy_s, reading_s, settling_s, settling_rows, skipping, done_after_s, slowest, progress, operators]
      properties:
        when: {enum: [once, in_loop, until]}
        title: {type: string}
        input: {type: [string, "null"], description: The input that it reads.}
        rows: {type: integer}
        bytes: {type: integer}
        scanned:
          description: Where the columns of a fixed input have come from. The last two are a worker's cache.
          type: object
          required: [source, disk, memory]
          properties:
            source: {$ref: "#/components/schemas/Amount"}
            disk: {$ref: "#/components/schemas/Amount"}
            memory: {$ref: "#/components/schemas/Amount"}
        busy_s: {type: number}
        reading_s: {type: number}
        settling_s: {type: number, description: The part of busy_s that went into finding the rows that it can skip.}
        settling_rows: {type: integer, description: The rows that those passes have read.}
        skipping: {type: array, items: {type: string}, description: "Which rows it can skip, or why it can skip none."}
        done_after_s: {type: number}
        slowest: {oneOf: [{type: array, prefixItems: [{type: string}, {type: number}], items: false}, {type: "null"}]}
        progress: {oneOf: [{$ref: "#/components/schemas/Progress"}, {type: "null"}]}
        operators: {type: array, items: {$ref: "#/components/schemas/Operator"}}
    Amount:
      type: object
      required: [columns, values, bytes]
      properties:
        columns: {type: integer, description: Each column of each split counts as one.}
        values: {type: integer, description: "Their rows, added up."}
        bytes: {type: integer, description: Their size in memory.}
    Progress:
      type: object
      required: [oldest, newest, behind]
      properties:
        oldest: {type: integer, description: The oldest version that some worker has yet to finish.}
        newest: {type: integer, description: The newest that some worker has begun.}
        behind: {type: [string, "null"], description: A worker that the others wait for.}
    Operator:
      type: object
      required: [line, step, rows_in, rows_out, expected_rows, busy_s, edge]
      properties:
        line: {type: string}
        step: {type: string}
        rows_in: {type: integer}
        rows_out: {type: integer}
        expected_rows: {type: [integer, "null"], description: "In the loop: how many the planner expected in one iteration."}
        rows_in_program: {type: integer, description: "Of the rows that it was given, those that a compiled program took."}
        rows_in_doubt: {type: integer, description: "In iterations that skipped rows: how many were run because of it."}
        fetch_bytes: {type: integer, description: "If it fetches by key: its requests and answers that crossed the network."}
        busy_s: {type: number}
        edge: {type: [integer, "null"], description: The edge that it sends down.}
    Edge:
      type: object
      required: [from, readers, end, is_feedback, crosses_network, rows, bytes, network_bytes, blocked_s, blocked_lanes, markers]
      properties:
        from: {type: integer, description: A stage.}
        readers: {type: array, items: {type: integer}}
        end: {type: [string, "null"]}
        is_feedback: {type: boolean}
        crosses_network: {type: boolean}
        rows: {type: integer}
        bytes: {type: integer}
        network_bytes: {type: integer}
        blocked_s: {type: number, description: How long lanes have waited for credit.}
        blocked_lanes: {type: integer}
        markers: {type: array, items: {type: array, prefixItems: [{type: integer}, {type: integer}], items: false}, description: "Versions, and how many senders have closed each."}
