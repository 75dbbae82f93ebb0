openapi: 3.1.0
info:
  title: Accrete
  version: "1"
  description: >-
    Any node answers any request. After a 503 or a broken connection, repeat the request at another
    node: it takes effect once. Fact values in JSON are strings, since they may pass 2^53.
security: [{token: []}]

paths:
  /health:
    get:
      summary: Whether this process answers
      security: []
      responses: {"200": {description: "The `node`'s name, and the `nonce` to which tokens are bound"}}
  /metrics:
    get:
      summary: This node and the cluster, in Prometheus's text format
      responses: {"200": {description: Metrics}, default: {$ref: "#/components/responses/ErrorResponse"}}
  /api/v1/cluster:
    get:
      summary: The nodes and their health
      responses: &cluster
        "200": {description: The cluster, content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}}
        default: &problem {$ref: "#/components/responses/ErrorResponse"}
  /api/v1/readiness:
    get:
      summary: Whether this node reaches a leader and is not sick. If not it answers 503
      responses:
        "200": {description: It is worth sending work here}
        default: *problem
  /api/v1/nodes/{node}/drain:
    parameters: [{name: node, in: path, required: true, schema: &string {type: string}}]
    get:
      summary: The version that a drain of this node, or its undoing, must name
      responses: &version
        "200":
          description: The version
          headers: &etag {ETag: {description: "The version, in quotes", schema: *string}}
          content: {application/json: {schema: {type: object, properties: {version: *string}}}}
        default: *problem
    post:
      summary: Move a node's partitions, and its place as a coordinator, to the others (operator only)
      parameters: &conditional
        - &requestId {name: request_id, in: query, description: "Random, and the same in every repeat", schema: *string}
        - {name: If-Match, in: header, description: "The version that the change was decided on. Without one, a change that destroys something gets a 428. If its target has changed since, it gets a 412", schema: *string}
        - {name: if_match, in: query, description: "The same, for a client that checksums its address", schema: *string}
      responses: *cluster
    delete:
      summary: Give a drained node its share again (operator only)
      parameters: *conditional
      responses: *cluster
  /api/v1/tokens:
    post:
      summary: Make a token for an analyst (operator only)
      parameters: [*requestId]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [analyst], properties: {analyst: *string, days: &integer {type: integer}, monitoring: {type: boolean, description: The token reads only /metrics}}}
      responses: &token
        "200": {description: The token, content: {application/json: {schema: {type: object, properties: {analyst: *string, token: *string}}}}}
        default: *problem
  /api/v1/tokens/revoke:
    post:
      summary: Revoke one token, or all that an analyst has been given so far (operator only)
      parameters: &change [*requestId]
      requestBody:
        content: {application/json: {schema: {type: object, properties: {token: *string, analyst: *string}}}}
      responses: {"200": {description: Revoked}, default: *problem}
  /api/v1/limits:
    get:
      summary: The longest time limit and the largest quota that an analyst may ask for
      responses: &limits
        "200":
          description: The ceilings. A quota of 0 stands for the default quota.
          headers: *etag
          content: &ceilings
            application/json:
              schema: {type: object, properties: {max_time_seconds: {type: number}, max_quota_bytes: *integer, version: {type: string, readOnly: true}}}
        default: *problem
    post:
      summary: Set either ceiling, or both (operator only)
      parameters: *conditional
      requestBody: {content: *ceilings}
      responses: *limits
  /api/v1/invitations:
    post:
      summary: Make a link that signs one browser in to this node's console, within five minutes
      responses:
        "200":
          description: The link. If the node was asked on loopback without TLS, `plain_node` is its address
          content: {application/json: {schema: {type: object, properties: {url: *string, plain_node: {type: [string, "null"]}}}}}
        default: *problem
  /api/v1/console:
    get:
      summary: The console as one page, to save and open as FILE?node=PLAIN_NODE#invitation=CODE
      responses:
        "200": {description: The page, content: {text/html: {schema: *string}}}
        default: *problem
  /api/v1/invitations/redeem:
    post:
      summary: Exchange a link's code, sent in place of a token, for the token of whoever made it
      responses: *token

  /api/v1/datasets:
    get:
      summary: Every data set
      responses:
        "200":
          description: The data sets
          content: {application/json: {schema: {type: object, properties: {datasets: {type: array, items: {$ref: "#/components/schemas/Dataset"}}}}}}
        default: *problem
  /api/v1/datasets/{dataset}:
    parameters: [{name: dataset, in: path, required: true, schema: *string}]
    get:
      summary: One data set
      responses: &dataset
        "200": {description: The data set, content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}}
        default: *problem
    delete:
      summary: Drop a data set (its owner or the operator)
      parameters: *conditional
      responses: &done
        "200": {description: Done}
        default: *problem

  /api/v1/datasets/{dataset}/version:
    parameters: [{name: dataset, in: path, required: true, schema: *string}]
    get:
      summary: The version that a drop or a replacement in this data set must name. No rows are counted
      responses: *version
  /api/v1/datasets/{dataset}/tags/{tag}:
    parameters: [{name: dataset, in: path, required: true, schema: *string}, {name: tag, in: path, required: true, schema: *string}]
    post:
      summary: Keep the data set as it is now, to be read as DATASET@TAG (its owner or the operator). If a version is named, it must be the present one
      parameters: *conditional
      responses: *done
    delete:
      summary: Remove a tag, and delete the rows that only it has kept. It must name a version of the data set
      parameters: *conditional
      responses: *done
  /api/v1/datasets/{dataset}/description:
    parameters: [{name: dataset, in: path, required: true, schema: *string}]
    get:
      summary: A data set or a tag, and how each of its saved relations was made
      responses:
        "200":
          description: The recipes are oldest first
          content:
            application/json:
              schema:
                type: object
                properties:
                  dataset: {$ref: "#/components/schemas/Dataset"}
                  recipes:
                    type: array
                    items:
                      type: object
                      properties:
                        relations: {type: array, items: *string}
                        version: *string
                        submission: {$ref: "#/components/schemas/SubmissionInfo"}
                        inputs: &versionsRead {type: array, items: {type: object, properties: {dataset: *string, relation: *string, version: {type: [string, "null"]}}}}
        default: *problem
  /api/v1/datasets/{dataset}/snapshot-drops:
    parameters: [{name: dataset, in: path, required: true, schema: *string}]
    post:
      summary: Begin a load of no blocks, whose commit takes snapshots out of all of a simulation's relations
      parameters: *conditional
      requestBody:
        content: {application/json: {schema: {type: object, required: [request_id, snapshots], properties: {request_id: *string, snapshots: {type: string, examples: ["12,20-25"]}}}}}
      responses:
        "200": {description: The load, content: {application/json: {schema: {type: object, properties: {id: *string}}}}}
        default: *problem
  /api/v1/datasets/{dataset}/relations/{relation}:
    parameters: [{name: dataset, in: path, required: true, schema: *string}, {name: relation, in: path, required: true, schema: *string}]
    get:
      summary: A page of a stored relation, read where it lies. Rows that were loaded twice may show twice
      parameters:
        - {name: from, in: query, schema: {type: integer, default: 0}}
        - {name: limit, in: query, schema: {type: integer, default: 65536, maximum: 65536}}
        - {name: format, in: query, schema: {enum: [json, text, block], default: json}}
        - {name: version, in: query, description: "From the first page, and required if `from` is above 0. The answer is 404 if the relation has changed since", schema: *string}
      responses:
        "200":
          description: The rows, as for a query's output. All the pages of one version hold `loaded_rows` of them
          content:
            application/json:
              schema:
                type: object
                properties:
                  complete: {type: boolean}
                  version: *string
                  loaded_rows: {type: integer}
                  columns: {type: array, items: {type: object, properties: {name: *string, type: *string}}}
                  rows: {type: array, items: {type: array, items: *string}}
            text/tab-separated-values: {}
            application/octet-stream: {}
        default: *problem
    delete:
      summary: Drop one relation (the data set's owner or the operator). A data set goes with its last one
      parameters: *conditional
      responses: *done

  /api/v1/datasets/{dataset}/relations/{relation}/recipe:
    parameters: [{name: dataset, in: path, required: true, schema: *string}, {name: relation, in: path, required: true, schema: *string}]
    get:
      summary: How a saved relation was made
      responses:
        "200": {description: The recipe, content: {application/json: {schema: {$ref: "#/components/schemas/Recipe"}}}}
        default: *problem

  /api/v1/loads:
    get:
      summary: Everyone's running loads, and the 50 latest that were committed in the last 30 minutes, newest first
      parameters: [{name: dataset, in: query, description: Only the loads of this data set, schema: *string}]
      responses:
        "200":
          description: The loads
          content: {application/json: {schema: {type: object, properties: {loads: {type: array, items: {$ref: "#/components/schemas/Load"}}}}}}
        default: *problem
    post:
      summary: Begin a load, of which nothing shows until it is committed
      parameters: *conditional
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [request_id, dataset, relations]
              properties:
                request_id: *string
                dataset: *string
                append: &boolean {type: boolean}
                replace: {type: boolean, description: "The load takes the place of the snapshots that it brings, or else of its relations. Needs If-Match if the data set exists"}
                relations: &schemas {type: array, items: {$ref: "#/components/schemas/Schema"}}
      responses:
        "200": {description: The load, content: {application/json: {schema: {type: object, properties: {id: *string}}}}}
        default: *problem
  /api/v1/loads/{load}:
    parameters: [&load {name: load, in: path, required: true, schema: *string}]
    get:
      summary: How a load is doing and what it has cost, until 30 minutes after its commit
      responses:
        "200": {description: The load, content: {application/json: {schema: {$ref: "#/components/schemas/Load"}}}}
        default: *problem
    delete:
      summary: Abandon a load
      parameters: *change
      responses: *done
  /api/v1/loads/{load}/relations/{relation}/blocks/{block}:
    parameters:
      - *load
      - &relation {name: relation, in: path, required: true, schema: *string}
      - {name: block, in: path, required: true, description: Unique within the relation, schema: *integer}
    post:
      summary: Store a block of rows on two hosts
      requestBody: {description: A row block of at most 64 MiB, content: {application/octet-stream: {}}}
      responses: &receipt
        "200": {description: What was stored, content: {application/json: {schema: {type: object, properties: {blocks: *integer, rows: *integer}}}}}
        default: *problem
  /api/v1/loads/{load}/tasks:
    parameters: [*load]
    post:
      summary: Have this node read or generate one task's rows, and store them
      requestBody: {content: {application/json: {schema: &task {type: object, required: [task], properties: {task: *string}}}}}
      responses: *receipt
  /api/v1/loads/{load}/task-batches:
    parameters: [*load]
    post:
      summary: Have this node run up to 64 tasks, one after another
      requestBody: {content: {application/json: {schema: {type: object, required: [tasks], properties: {tasks: {type: array, items: *task}}}}}}
      responses:
        "200": {description: Each task's receipt, content: {application/json: {schema: {type: object, properties: {receipts: {type: array, items: {type: object}}}}}}}
        default: *problem
  /api/v1/loads/{load}/progress:
    parameters: [*load]
    post:
      summary: Say how much of the load is stored, for those who watch it. A load works without this.
      requestBody: {content: {application/json: {schema: {type: object, required: [stored], properties: {stored: {type: number, minimum: 0, maximum: 1}}}}}}
      responses: *done
  /api/v1/loads/{load}/commit:
    parameters: [*load]
    post:
      summary: Make the whole load visible; success is the acknowledgement
      parameters: *change
      requestBody:
        description: The sum of the receipts' blocks
        content: {application/json: {schema: {type: object, properties: {blocks: *integer}}}}
      responses: *dataset
  /api/v1/sources/generated:
    post:
      summary: Cut a generator's rows into tasks
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [kind, rows, options]
              properties: {kind: *string, seed: *integer, rows: *integer, options: &strings {type: object, additionalProperties: *string}}
      responses: &source
        "200":
          description: The relations to begin a load with, and its tasks
          content: {application/json: {schema: {type: object, properties: {relations: *schemas, tasks: {type: array, items: *task}}}}}
        default: *problem
  /api/v1/sources/files:
    post:
      summary: Cut a program's input files, in a folder that the nodes may read, into tasks
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [schema, folder], properties: {schema: &program {$ref: "#/components/schemas/Program"}, folder: *string, compare_every_byte: {type: boolean}, share: {type: object, required: [index, count], properties: {index: {type: integer}, count: {type: integer}}}}}
      responses: *source
  /api/v1/sources/simulation:
    post:
      summary: Cut the raw output of GADGET-4, AREPO or SWIFT, in a folder that the nodes may read, into tasks
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [folder]
              properties:
                folder: *string
                first_snapshot: {type: integer}
                last_snapshot: {type: integer}
                snapshots: {type: string, description: "A list such as 0-52,54, in place of the first and the last"}
                recorded: &simulation {$ref: "#/components/schemas/Simulation"}
                scale_factors: {type: object, additionalProperties: {type: number}, description: "By snapshot, for a data set that has no record. With types, the source gives it one even if no snapshot is new"}
                replace: {type: boolean, description: The chosen snapshots are read even if they are recorded}
                same_run: {type: boolean, description: "States that they are of the recorded run, should the files not show it"}
                skip_snapshots: {type: array, items: {type: integer}, description: Those that the data set has already. If all are skipped the source has no relations}
                stored_relations: {type: object, additionalProperties: {type: integer}, description: "The relations that the simulation gave that data set, with their loaded_rows. The source then has no others and is refused if it lacks one"}
                types: {type: array, items: {type: integer}, description: The particle types to load; all if left out}
                fields: {type: array, items: {type: string}, description: "Further fields, such as Group/*, beside the recorded ones. They are also read from the chosen snapshots that are loaded without them"}
                catalogues_only: {type: boolean, description: "Leaves out the particles, even if the folder has them"}
                compare_every_byte: {type: boolean}
      responses: *source
  /api/v1/sources/checks:
    post:
      summary: For a task of a source that has no relations, fail if this node's copy of the folder has something to load
      requestBody: {content: {application/json: {schema: *task}}}
      responses: {"200": {description: It has nothing either}, default: *problem}
  /api/v1/sources/backup:
    post:
      summary: Cut a backup, in a folder that the nodes may read, into tasks
      requestBody: {content: {application/json: {schema: {type: object, required: [folder], properties: {folder: *string}}}}}
      responses: *source

  /api/v1/backups:
    post:
      summary: Begin a backup of a data set, in a new folder inside the nodes' --backups folder
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [target, dataset]
              properties:
                target: &target {type: object, required: [request_id, folder], properties: {request_id: *string, folder: *string}}
                dataset: *string
      responses:
        "200":
          description: The relations, and one task for each file
          content:
            application/json:
              schema:
                type: object
                properties:
                  relations: &backedUp {type: array, items: {type: object, properties: {schema: {$ref: "#/components/schemas/Schema"}, rows: *integer, recipe: {type: object, description: "For a saved relation, what names and checks the file of its recipe"}}}}
                  tasks: {type: array, items: *string}
        default: *problem
  /api/v1/backups/tasks:
    post:
      summary: Have this node write one file of a backup
      requestBody: {content: {application/json: {schema: {type: object, required: [target, task], properties: {target: *target, task: *string}}}}}
      responses:
        "200":
          description: The file, which is on disk
          content: {application/json: {schema: &backupFile {type: object, properties: {relation: *string, name: *string, rows: *integer, bytes: *integer, digest: *string}}}}
        default: *problem
  /api/v1/backups/commit:
    post:
      summary: Check that every file is there, and write the manifest
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [target, dataset, relations, files]
              properties: {target: *target, dataset: *string, relations: *backedUp, files: &backupFiles {type: array, items: *backupFile}}
      responses:
        "200":
          description: The manifest, as in the folder's backup.json
          content: {application/json: {schema: {type: object, properties: {format_version: *integer, request_id: *string, analyst: *string, dataset: *string, relations: *backedUp, crc32: *integer, files: *backupFiles}}}}
        default: *problem

  /api/v1/check:
    post:
      summary: Check a program
      requestBody:
        content:
          application/json:
            schema:
              allOf:
                - *program
                - type: object
                  properties:
                    datasets: &names {type: array, items: *string}
                    use: &byName {type: object, additionalProperties: *string}
                    parameters: *byName
                    supplied: {type: array, items: *string, description: The relations whose rows would come with the query}
      responses:
        "200":
          description: What it takes and gives
          content:
            application/json:
              schema:
                type: object
                properties:
                  inputs: *schemas
                  outputs: *schemas
                  datasets: {type: array, items: *string, description: Those that the inputs name}
                  missing: {type: array, items: *string, description: The inputs that are neither supplied nor stored}
                  parameters: &parameters {type: array, items: {type: object, properties: {name: *string, type: *string, value: *string}}}
                  warnings: &diagnostics {type: array, items: {$ref: "#/components/schemas/Diagnostic"}}
        default: *problem
  /api/v1/rules:
    get:
      summary: The rule library
      responses:
        "200":
          description: Its programs
          content:
            application/json:
              schema:
                type: object
                properties:
                  rules:
                    type: array
                    items:
                      type: object
                      properties: {name: *string, summary: *string, inputs: *names, outputs: *names, parameters: *parameters}
        default: *problem
  /api/v1/rules/{name}:
    parameters: [{name: name, in: path, required: true, schema: *string}]
    get:
      summary: One program of the library
      responses:
        "200": {description: The program, content: {application/json: {schema: *program}}}
        default: *problem
  /api/v1/explain:
    post:
      summary: The plan that a query would get now
      requestBody: &submission {content: {application/json: {schema: {$ref: "#/components/schemas/Submission"}}}}
      responses:
        "200": {description: The plan, content: {application/json: {schema: {type: object, properties: {plan: *string}}}}}
        default: *problem
  /api/v1/queries:
    get:
      summary: Every query on record, newest first, in brief
      responses:
        "200":
          description: The queries
          content: {application/json: {schema: {type: object, properties: {queries: {type: array, items: {$ref: "#/components/schemas/QueryStatus"}}}}}}
        default: *problem
    post:
      summary: Submit a query, which outlives its client
      parameters: *conditional
      requestBody: *submission
      responses: &status
        "200": {description: The query, content: {application/json: {schema: {$ref: "#/components/schemas/QueryStatus"}}}}
        default: *problem
  /api/v1/queries/{query}:
    parameters: [&query {name: query, in: path, required: true, schema: *string}]
    get:
      summary: A query's status
      parameters:
        - {name: wait, in: query, description: "Seconds to wait for it to end, 60 at most", schema: &number {type: number}}
      responses: *status
    delete:
      summary: Forget an ended query and its result (its owner or the operator)
      parameters: *change
      responses: *done
  /api/v1/datasets/{dataset}/refresh:
    parameters: [{name: dataset, in: path, required: true, schema: *string}]
    post:
      summary: Begin to bring a data set's stale relations up to date (its owner or the operator)
      parameters: *change
      responses: &refresh
        "200":
          description: The refresh. Unless it is complete, it has changed nothing.
          content:
            application/json:
              schema:
                type: object
                properties:
                  id: *string
                  dataset: *string
                  state: {enum: [queued, running, complete, failed, cancelled]}
                  reason: {type: [string, "null"]}
                  queries: {type: array, items: {$ref: "#/components/schemas/QueryStatus"}}
                  refreshed: {type: array, items: *string}
                  skipped: {type: array, items: *string, description: The stale relations that it left as they were}
                  notes: {type: array, items: *string}
        default: *problem
    get:
      summary: What a refresh would continue, what it would compute whole, and why
      responses:
        "200": {description: The plan, content: {application/json: {schema: {type: object, properties: {plan: *string}}}}}
        default: *problem
  /api/v1/refreshes/{refresh}:
    parameters: [{name: refresh, in: path, required: true, schema: *string}]
    get:
      summary: A refresh's status, until 30 minutes after its end
      parameters:
        - {name: wait, in: query, description: "Seconds to wait for it to end, 60 at most", schema: *number}
      responses: *refresh
  /api/v1/queries/{query}/cancel:
    parameters: [*query]
    post:
      summary: Cancel a query (its owner or the operator)
      parameters: *change
      responses: *status
  /api/v1/queries/{query}/program:
    parameters: [*query]
    get:
      summary: A query's program
      responses:
        "200": {description: The program, content: {application/json: {schema: *program}}}
        default: *problem
  /api/v1/queries/{query}/submission:
    parameters: [*query]
    get:
      summary: The program, data sets, parameters and facts that a query was given
      responses:
        "200": {description: The submission, content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/SubmissionInfo"}, {type: object, properties: {save_as: {type: [string, "null"]}, time_limit_seconds: {type: [number, "null"]}, memory_limit_bytes: {type: [integer, "null"]}}}]}}}}
        default: *problem
  /api/v1/queries/{query}/provenance:
    parameters: [*query]
    get:
      summary: A query's submission, and the version of each stored relation that it read
      responses:
        "200":
          description: What the command writes into each Parquet file
          content: {application/json: {schema: {type: object, properties: {cluster_id: *string, query: *string, submission: {$ref: "#/components/schemas/SubmissionInfo"}, inputs: *versionsRead}}}}
        default: *problem
  /api/v1/queries/{query}/why:
    parameters: [*query]
    post:
      summary: A derivation of a fact, or what stops each rule from deriving it
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [request_id, fact]
              properties:
                request_id: *string
                fact: {type: string, example: "ancestor(7, 42)"}
                unfolded: {type: boolean, description: Whether the text should have every step}
      responses:
        "200":
          description: The explanation. If it has `wait_for`, wait until that query ends, and send the same request again.
          content:
            application/json:
              schema:
                type: object
                properties:
                  wait_for: *string
                  fact: *string
                  holds: {type: boolean}
                  steps:
                    type: array
                    items:
                      type: object
                      properties:
                        fact: *string
                        rule: {type: [string, "null"]}
                        because: {type: array, items: *integer}
                        conditions: *names
                        omitted: *integer
                        superseded: {type: boolean}
                  obstacles:
                    type: array
                    items:
                      type: object
                      properties: {rule: {type: [string, "null"]}, holds: *names, fails: {type: [string, "null"]}, reason: *string}
                  instead: {type: [string, "null"]}
                  text: *string
        default: *problem
  /api/v1/queries/{query}/profile:
    parameters: [*query]
    get:
      summary: The workers' time, the rows derived and the tuples joined, by rule, and where each machine's time went
      parameters: &timeParameters
        - {name: time, in: query, description: "`none` asks no node, and `slices` adds each machine's course", schema: {enum: [none, table, slices], default: table}}
        - {name: node, in: query, description: Ask only the node with this name, schema: *string}
      responses:
        "200":
          description: The profile so far. An entry with no `line` is work that belongs to no rule.
          content:
            application/json:
              schema:
                type: object
                properties:
                  id: *string
                  seconds: {type: number}
                  busy_seconds: {type: number}
                  recoveries: {type: array, items: {type: object}, description: "As in the status of a query"}
                  between_stages_seconds: {type: number, description: "Queueing, planning and the answer's last copies"}
                  time: {$ref: "#/components/schemas/TimeProfile"}
                  stages: {type: array, items: {type: object}, description: "As in the status of a query"}
                  rules:
                    type: array
                    items:
                      type: object
                      properties: {rule: *string, line: *integer, seconds: {type: number}, rows: *integer, joined: *integer}
        default: *problem
  /api/v1/queries/{query}/timeline:
    parameters: [*query]
    get:
      summary: New facts, pending work and each node's load over time, in at most 120 samples
      responses:
        "200":
          description: The samples. Each one's `busy` has a fraction for each of the `nodes`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  nodes: {type: array, items: *string}
                  samples:
                    type: array
                    items:
                      type: object
                      properties:
                        at_seconds: {type: number}
                        facts_per_second: {type: number}
                        pending: *integer
                        busy: {type: array, items: {type: number}}
        default: *problem
  /api/v1/queries/{query}/snapshots:
    parameters: [*query]
    post:
      summary: Take a snapshot of the outputs so far
      responses:
        "200":
          description: The snapshot
          content:
            application/json:
              schema:
                type: object
                properties:
                  complete: *boolean
                  sequence: *integer
                  outputs: &outputs {type: object, additionalProperties: {$ref: "#/components/schemas/Output"}}
        default: *problem
  /api/v1/queries/{query}/outputs/{relation}:
    parameters: [*query, *relation]
    get:
      summary: A page of a complete query's output, or of a snapshot's
      parameters:
        - {name: from, in: query, schema: {type: integer, default: 0}}
        - {name: limit, in: query, schema: {type: integer, default: 65536, maximum: 65536}}
        - {name: format, in: query, schema: {enum: [json, text, block], default: json}}
        - {name: snapshot, in: query, description: A snapshot's sequence, schema: *integer}
      responses:
        "200":
          description: The rows. A page of wide rows may have fewer than the limit, but is empty only at the end
          content:
            application/json: {schema: {type: object, properties: {complete: *boolean, rows: {type: array, items: {type: array, items: *string}}}}}
            text/tab-separated-values: {}
            application/octet-stream: {}
        default: *problem

  /api/v1/loads/{load}/profile:
    parameters: [*load]
    get:
      summary: Where each machine's time went in a load
      parameters: *timeParameters
      responses:
        "200":
          description: The profile so far
          content: {application/json: {schema: {type: object, properties: {load: {$ref: "#/components/schemas/Load"}, time: {$ref: "#/components/schemas/TimeProfile"}}}}}
        default: *problem
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    ErrorResponse:
      description: Why not. Only 503 is worth repeating.
      content:
        application/json:
          schema:
            type: object
            properties:
              kind: {enum: [invalid, unauthenticated, forbidden, not_found, conflict, gone, precondition_failed, precondition_required, failed, unavailable, stalled, no_quorum, sick]}
              message: *string
              diagnostics: *diagnostics
  schemas:
    TimeProfile:
      type: object
      description: Absent if the work took less than a tenth of a second. Nodes get three seconds to answer.
      properties:
        phases:
          type: array
          items: &phaseTime
            type: object
            properties:
              title: *string
              at_seconds: {type: number}
              seconds: {type: number}
              slices: {type: integer, description: How many of each machine's equal slices belong to it}
              finished:
                type: object
                description: When half, 90% and all of the machines had finished, since the phase began
                properties: {half_seconds: {type: number}, most_seconds: {type: number}, last_seconds: {type: number}}
              shares: &timeShares
                type: object
                description: Fractions of the processors' time. Those of a phase end when 90% had finished.
                properties:
                  computing: {type: number}
                  sending: {type: number}
                  disk: {type: number}
                  upkeep: {type: number}
                  stolen: {type: number}
                  waiting: {type: number}
                  waiting_for: {type: object, additionalProperties: {type: number}, description: "By cause: work, credit, checkpoint, input, recovery and copy"}
              traffic: &traffic
                type: object
                description: Of one machine, or of the mean machine
                properties: {frames: *integer, sent_bytes: *integer, relayed_bytes: *integer, checkpoint_bytes: *integer, written_bytes: *integer, rows_per_vector: *integer}
              stragglers:
                type: array
                description: Up to five machines that held the others up, the worst first
                items:
                  type: object
                  properties: {node: *string, reason: {enum: [slower_machine, spared, more_work, disk, upkeep, input, waiting]}, why: *string}
        all: *phaseTime
        machines:
          type: array
          items:
            type: object
            properties:
              node: *string
              finished_seconds: {type: array, items: {type: number}, description: For each phase}
              shares: *timeShares
              traffic: *traffic
              slices: {type: array, items: {type: array, items: *integer}, description: "Six percentages each, in the order of `shares`"}
        unrecorded: {type: array, items: *string, description: "Nodes that did not answer, or have no record of that time"}
        shared: {type: number, description: "The fraction of the time in which other stages or loads ran too, and are included"}
    Load:
      type: object
      properties:
        id: *string
        dataset: *string
        owner: *string
        phase: {enum: [storing, clustering, copying, committed]}
        progress: {type: [number, "null"], description: "How much of the phase is done, from 0 to 1. While it stores blocks, this is what its client has reported."}
        reason: {type: [string, "null"], description: Why it may be making no progress}
        seconds: {type: number, description: "Since it began, and until its commit"}
        rows: {type: integer, description: "Those stored so far, with any duplicates"}
        phases: {type: array, items: {type: object, properties: {title: *string, at_seconds: *number, seconds: *number}}}
        recoveries: {type: array, description: The first 32 faults that it lived through, items: {type: object, properties: {cause: *string, at_seconds: *number}}}
        remade_blocks: {type: integer, description: "How many were made again, because their nodes were lost or lagged"}
        complete: {type: boolean, description: "The next three are final once its last copy exists, or a later load is committed"}
        network_bytes: *integer
        disk_bytes: *integer
        cpu_seconds: *number
    Diagnostic:
      type: object
      properties: {file: *string, line: *integer, column: *integer, length: *integer, message: *string, remedy: *string, text: *string}
    Program:
      type: object
      required: [name, text]
      properties:
        name: *string
        text: *string
        includes: {type: object, additionalProperties: *string, description: "The texts of included files, by path from the same folder as the name. Others come from the library"}
    Schema:
      type: object
      required: [name, columns]
      properties:
        name: *string
        columns: &columns {type: array, items: {type: object, properties: {name: *string, type: {enum: [number, unsigned, float, symbol]}, time_unit: {type: string, description: That of the Parquet times that it was loaded from}}}}
        cluster_by: {type: string, description: "The column that a load is to cluster it by, or that a backup was clustered by"}
        simulation:
          type: object
          description: Where the rows of a load or a backup come from. Only the first of its relations has this
          properties: {added: *simulation, skipped: {type: array, items: {$ref: "#/components/schemas/SnapshotHeader"}}, filled: {type: array, items: {$ref: "#/components/schemas/SnapshotHeader"}, description: The loaded snapshots that gain fields}, asked: {type: array, items: *string}}
        tag: {type: object, description: "In a backup, the tag whose first relation this is. Pass it on unchanged"}
        history: {type: object, description: "In a backup, where its rows came from. Pass it on unchanged"}
    Simulation:
      type: object
      description: What a data set records of the run that its snapshots came from
      properties:
        code: {enum: [GADGET-4, AREPO, SWIFT]}
        box_size: {type: number, description: 0 if the files give none}
        types: {type: array, items: {type: integer}, description: The particle types that were chosen; empty for all}
        fields: {type: array, items: *string, description: The patterns that chose further fields}
        lacking: {type: object, additionalProperties: *string, description: "By relation, the snapshots for which a field was not loaded, such as 0-52,54"}
        dropped_fields: {type: array, items: *string, description: The relations that appends leave out until they are asked for again}
        catalogues_only: {type: boolean, description: Whether it has no particles}
        subhaloes: {type: boolean, description: False for friends-of-friends groups}
        parameters: {type: object, additionalProperties: *string}
        tracers: {type: array, items: {type: object}, description: "Particles by which later snapshots are recognised. Pass them on unchanged"}
        sources: {type: array, items: {type: object}, description: "Digests of the folders and settings of its loads. Pass them on unchanged"}
        snapshots: {type: array, items: {$ref: "#/components/schemas/SnapshotHeader"}}
    SnapshotHeader:
      type: object
      properties:
        number: *integer
        scale_factor: {type: number}
        particles: {type: array, items: *integer, description: By type}
        haloes: {type: integer, description: "-1 if it is unknown"}
        particle_digest: *string
        halo_digest: *string
        without_groups: {type: boolean, description: Whether its catalogue is known to have no group}
    Dataset:
      type: object
      properties:
        name: *string
        owner: *string
        version: {type: string, description: "What a drop or a replacement must name. It is never used again"}
        tags:
          type: array
          description: Oldest first. Each is read as DATASET@NAME
          items: {type: object, properties: {name: *string, version: *string, tagged_at: {type: string, format: date-time}, extra_bytes: {type: integer, description: One copy of what it holds and the data set no longer does}}}
        relations:
          type: array
          items:
            type: object
            properties:
              name: *string
              columns: *columns
              rows: *integer
              bytes: *integer
              created: {type: string, description: The version since which it has only gained rows}
              version: {type: string, description: The version at which its rows last changed}
              saved: {type: boolean, description: Whether it has a recipe}
              stale: {type: boolean, description: Whether something that it was made from has changed since}
              stale_reason: {type: [string, "null"]}
              origin: {enum: [loaded, simulated, saved, simulated_and_loaded, saved_and_loaded, probably_simulated, perhaps_simulated, perhaps_saved, saved_and_perhaps_loaded, unrecorded, perhaps_stale], description: "Where its rows came from. The last five are for what an earlier release stored"}
              clustered_by: {type: array, items: {type: string}, description: The columns by which it is its own index. It is empty while the relation waits to be clustered}
              segments: {type: integer, description: How many tables hold it. An append adds one and compaction merges them}
              lost: {type: boolean, description: Whether a part of it is on no node that is up}
        indexes: *integer
        index_bytes: *integer
        simulation: *simulation
        load: {type: string, description: "With the next three, a load's id and its cost so far; only in the answer to its commit"}
        network_bytes: *integer
        disk_bytes: *integer
        cpu_seconds: *number
    ClusterStatus:
      type: object
      properties:
        url: *string
        epoch: *integer
        ready: *boolean
        partitions: *integer
        under_replicated: *integer
        moving: *integer
        redundant: *boolean
        copies: {type: integer, description: On how many hosts loaded and saved data should be}
        copies_possible: {type: integer, description: Less than copies while too few hosts are up and have room}
        cluster_id: *string
        degraded: *boolean
        coordinators: *integer
        coordinators_voting: *integer
        warnings: {type: array, items: *string}
        lost: {type: array, description: Relations of which a part is on no node that is up, items: {type: object, properties: {dataset: *string, relation: *string}}}
        redundancy_warning: {type: [string, "null"], description: Why the loss of some one host would be too much}
        nodes:
          type: array
          items:
            type: object
            properties:
              id: *string
              name: {type: string, description: What logs and warnings call it. It differs from the id after a move}
              host: *string
              rack: {type: [string, "null"]}
              pid: *integer
              data_dir: *string
              state: {enum: [up, joining, down]}
              coordinator: *boolean
              leader: *boolean
              draining: *boolean
              threads: *integer
              partitions: *integer
              owned: {type: array, items: *integer}
              held: *integer
              sick: {enum: [processor, disk, link, null]}
              sick_reason: {type: [string, "null"]}
    Submission:
      type: object
      required: [program]
      properties:
        request_id: *string
        program: *program
        dataset: *string
        facts: {type: array, items: {type: string, examples: [galaxy(42)]}}
        blocks: {type: array, items: {type: object, properties: {relation: *string, rows: {type: string, contentEncoding: base64}}}}
        datasets: *names
        use: {type: object, additionalProperties: *string, description: "By relation, the data set to take it from if several have it"}
        parameters: *byName
        only: {type: array, items: *string, description: The relations to write in place of the program's outputs}
        save_as: *string
        replace: {type: boolean, description: Saved outputs take the place of relations of the same names. Needs If-Match if there are any}
        time_limit_seconds: *number
        memory_limit_bytes: *integer
    SubmissionInfo:
      type: object
      properties:
        program: *program
        library: {type: [string, "null"], description: The program's name in the library}
        source: {type: [string, "null"], description: "The text before it was linked, if it is the user's own and has at most 8,192 characters"}
        datasets: *names
        use: *byName
        parameters: *byName
        only: *names
        facts: {type: array, items: *string, description: "Facts and blocks, as a program would write them. Empty beyond 4,000 values or 32 KiB"}
        fact_rows: {type: object, additionalProperties: *integer, description: "By relation, how many rows came with the query"}
        all_facts: {type: boolean, description: Whether `facts` says everything that came with the query}
    Recipe:
      type: object
      properties:
        cluster_id: *string
        version: *string
        outputs: *names
        submission: {$ref: "#/components/schemas/SubmissionInfo"}
        blocks: {type: array, items: {type: object, properties: {relation: *string, rows: {type: string, contentEncoding: base64}}}}
        inputs: {type: array, items: &input {type: object, properties: {dataset: *string, relation: *string, version: {type: [string, "null"]}}}}
        superseded: {type: array, items: *input, description: "What the query read, but the save itself replaced or made stale"}
        past_changes: {type: object, additionalProperties: *string, description: "By data set, a change that had made it stale before one of its inputs was dropped"}
        time_limit_millis: {type: [integer, "null"], description: "What its query asked for, or 0"}
        quota_bytes: {type: [integer, "null"], description: The same}
        former_dataset: {type: [string, "null"], description: "The name that its data set had then, if it has been restored under another"}
        lookups:
          type: [array, "null"]
          items: {type: object, properties: {dataset: *string, relation: *string, columns: {type: [array, "null"], items: *string}}}
          description: The relations that the query looked for in vain, which have no `columns`, and the columns of those that it did not declare
    Output:
      type: object
      properties:
        rows: *integer
        digest: *string
        columns: *columns
        directives:
          type: array
          items: {type: object, properties: {filename: *string, delimiter: *string, headers: *boolean, parameters: *strings}}
    QueryStatus:
      type: object
      properties:
        id: *string
        state: {enum: [queued, running, recovering, stalled, complete, failed, cancelled]}
        reason: {type: [string, "null"]}
        save: {enum: [not_asked, pending, saved, not_saved, unknown], description: "A refresh saves only when all its queries are complete. It is unknown once that refresh has begun again or expired"}
        seconds: *number
        tuples_joined: *integer
        bytes_sent: {type: integer, description: Only the rows that workers exchanged}
        network_bytes: {type: integer, description: All that nodes sent each other for it}
        disk_bytes: {type: integer, description: All that nodes wrote for it}
        cpu_seconds: *number
        recoveries: {type: array, items: {type: object, properties: {cause: *string, lost_seconds: *number, at_seconds: *number}}}
        outputs: *outputs
        sizes: {type: object, additionalProperties: *integer}
        warnings: *diagnostics
        notes: {type: array, items: *string, description: Why outputs are empty and which questions have merged rows}
        owner: *string
        program: *string
        dataset: {type: [string, "null"]}
        submitted_millis: *integer
        progress:
          type: [object, "null"]
          properties:
            stage: *string
            stages_done: *integer
            facts: *integer
            pending: *integer
            sealing: {type: boolean, description: "The stage has derived all its facts, and is storing them"}
            seconds_left: {type: [number, "null"], description: "Until the stage begins to seal, or then until it has sealed, at its recent pace"}
            memory_bytes: *integer
            rules: &rules {type: array, items: {type: object, properties: {rule: *string, joined: *integer}}}
            nodes:
              type: array
              items: {type: object, properties: {node: *string, joined: *integer, merged: *integer, busy_seconds: *number, pending: *integer}}
        stages:
          type: array
          items: {type: object, properties: {title: *string, at_seconds: *number, seconds: *number, sealed: *boolean, network_bytes: *integer, disk_bytes: *integer, cpu_seconds: *number, hops: *integer, rules: *rules}}
