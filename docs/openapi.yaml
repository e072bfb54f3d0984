openapi: 3.1.0
info:
  title: prefixsort
  version: "1"
  summary: Sort keys into tables, and read them. Every node serves this API; http.md has examples and limits.
  description: >
    Every GET is also a HEAD. A read of a table has an ETag, and takes If-Match (412) and If-None-Match (304).
    Wherever a table is read, NAME@N stands for its version N.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security:
  - token: []
paths:
  /v1/jobs:
    get:
      summary: The jobs that the cluster remembers, oldest first
      responses:
        "200":
          description: The jobs
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Start a job on a dataset, or on files that the nodes can read
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/JobRequest"}
      responses:
        "202":
          description: The job is accepted
          content: {application/json: {schema: {$ref: "#/components/schemas/Accepted"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}:
    parameters: [{$ref: "#/components/parameters/job"}]
    get:
      summary: A job's state and progress
      parameters:
        - name: wait
          in: query
          description: Answer only when the job has ended, or after this long. At most 60s.
          schema: {type: string, examples: [30s]}
      responses:
        "200":
          description: The job
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/report:
    parameters: [{$ref: "#/components/parameters/job"}]
    get:
      summary: A job's keys, time and bytes
      responses:
        "200":
          description: The report
          content: {application/json: {schema: {$ref: "#/components/schemas/Report"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/explain:
    parameters: [{$ref: "#/components/parameters/job"}]
    get:
      summary: Where a job's time went. It asks every node, and waits up to 3 s for a silent one.
      parameters:
        - {name: link_mbit, in: query, schema: {type: integer}, description: "A node's link; by default the most that a median one has carried"}
      responses:
        "200":
          description: The explanation
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/cancel:
    parameters: [{$ref: "#/components/parameters/job"}]
    post:
      summary: Stop a job. One that has committed gives 409.
      responses:
        "200":
          description: The job is cancelled, or had already failed
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables:
    get:
      summary: The tables and datasets
      responses:
        "200":
          description: Both lists
          content:
            application/json:
              schema:
                type: object
                required: [tables, datasets, oldest_check_age_seconds]
                properties:
                  oldest_check_age_seconds: {type: integer, description: The longest that a file on a working node has gone unchecked}
                  tables:
                    type: array
                    items:
                      $ref: "#/components/schemas/Stored"
                      required: [mirrored, parts, other_versions]
                      properties:
                        mirrored: {type: boolean}
                        parts: {type: integer}
                        other_versions:
                          description: The kept versions besides the current one
                          type: array
                          items:
                            type: object
                            required: [version, at_risk, unreadable]
                            properties: {version: {type: integer}, at_risk: {type: integer}, unreadable: {type: integer}}
                  datasets: {type: array, items: {$ref: "#/components/schemas/Stored"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      summary: A table and its parts
      responses:
        "200":
          description: The table
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Stored"
                required: [mirrored, parts]
                properties:
                  mirrored: {type: boolean}
                  parts: {type: array, items: {$ref: "#/components/schemas/Part"}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Start a job on the keys in the body
      parameters: &job_options
        - {name: remove, in: query, schema: {$ref: "#/components/schemas/Remove"}}
        - {name: remove_prefix, in: query, schema: {$ref: "#/components/schemas/RemovePrefix"}}
        - &discard {name: discard_appended, in: query, description: Allows the loss of appended lines, schema: {type: boolean}}
        - {name: keep_removed, in: query, schema: {$ref: "#/components/schemas/KeepRemoved"}}
        - {name: undo_removals, in: query, schema: {$ref: "#/components/schemas/UndoRemovals"}}
        - &from_scratch {name: from_scratch, in: query, schema: {$ref: "#/components/schemas/FromScratch"}}
        - {name: part_size, in: query, schema: {$ref: "#/components/schemas/PartSize"}}
        - {name: mirror, in: query, schema: {$ref: "#/components/schemas/Mirror"}}
        - {name: optimize, in: query, schema: {$ref: "#/components/schemas/Optimize"}}
        - &patience {name: patience, in: query, schema: {$ref: "#/components/schemas/Patience"}}
        - {name: unique, in: query, schema: {type: boolean, default: false}}
        - {name: skip_cdx_header, in: query, schema: {type: boolean, default: false}}
        - &allow_empty {name: allow_empty, in: query, schema: {$ref: "#/components/schemas/AllowEmpty"}}
        - &max_shrink {name: max_shrink, in: query, schema: {$ref: "#/components/schemas/MaxShrink"}}
        - &keep {name: keep, in: query, schema: {$ref: "#/components/schemas/Keep"}}
        - &priority {name: priority, in: query, schema: {$ref: "#/components/schemas/Priority"}}
        - &request_id {name: request_id, in: query, schema: {$ref: "#/components/schemas/RequestId"}}
        - {$ref: "#/components/parameters/if_version"}
        - {$ref: "#/components/parameters/If-Match"}
        - {$ref: "#/components/parameters/If-None-Match"}
      requestBody: &job_keys
        required: true
        description: Lines, plain or packed with gzip or zstd. At most 1 GiB as sent.
        content: {application/octet-stream: {}}
      responses: &job_accepted
        "202":
          description: The keys are stored on two machines, and the job is accepted
          content: {application/json: {schema: {$ref: "#/components/schemas/Accepted"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Remove a table. Reads that are under way finish.
      parameters:
        - {$ref: "#/components/parameters/if_version"}
        - {$ref: "#/components/parameters/If-Match"}
        - {$ref: "#/components/parameters/If-None-Match"}
      responses:
        "200":
          description: It is removed
          content:
            application/json:
              schema: {type: object, required: [removed], properties: {removed: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/merge:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      summary: Start a job that adds the keys in the body to the table, and takes the removals away
      parameters: *job_options
      requestBody: *job_keys
      responses: *job_accepted
  /v1/tables/{table}/append:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      summary: Add the lines in the body, all or none. Makes the table if there is none. See appends.md.
      parameters:
        - {name: request_id, in: query, description: A repeat within ten minutes adds nothing, schema: {type: string}}
      requestBody: *job_keys
      responses:
        "200":
          description: The lines are on two machines, and every new read sees them
          content:
            application/json:
              schema:
                type: object
                required: [added, version]
                properties: {added: {type: integer}, version: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/parts/{part}:
    parameters:
      - {$ref: "#/components/parameters/table"}
      - {name: part, in: path, required: true, schema: {type: integer, minimum: 0}}
    get:
      summary: One part's keys
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/keys:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      summary: The keys that meet all the conditions given. A value may hold any byte, percent-encoded.
      parameters:
        - {name: prefix, in: query, description: Keys that start with this, schema: {type: string}}
        - {name: from, in: query, description: Keys from this one on, schema: {type: string}}
        - {name: to, in: query, description: Keys below this one, schema: {type: string}}
        - {name: limit, in: query, description: At most this many lines, schema: {type: integer, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/changes:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      summary: A line for each copy of a key that was added or removed, in key order. It has + or -, a TAB and the key.
      description: Then come "!", a TAB and JSON for each takedown that was added or lifted since `from` was committed. See commands.md.
      parameters:
        - {name: from, in: query, required: true, description: A kept version, schema: {type: integer, minimum: 1}}
        - {name: to, in: query, description: By default the current version, schema: {type: integer, minimum: 1}}
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/cdx:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      summary: The captures of a URL, from a table of CDX or CDXJ lines. cdx.md explains the parameters.
      parameters:
        - {name: url, in: query, required: true, schema: {type: string}}
        - {name: alt_url, in: query, description: For pywb; not escaped, schema: {type: string}}
        - {name: matchType, in: query, schema: {enum: [exact, prefix, host, domain], default: exact}}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Timestamp"}}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/Timestamp"}}
        - {name: closest, in: query, schema: {oneOf: [{$ref: "#/components/schemas/Timestamp"}, {const: now}]}}
        - {name: sort, in: query, schema: {enum: [regular, reverse, closest]}}
        - {name: reverse, in: query, schema: {type: boolean, default: false}}
        - {name: limit, in: query, schema: {type: integer}}
        - {name: fastLatest, in: query, description: Has no effect, schema: {type: boolean}}
        - {name: page, in: query, schema: {type: integer, minimum: 0}}
        - {name: pageSize, in: query, schema: {type: integer, minimum: 1, maximum: 1000000, default: 5}}
        - {name: showNumPages, in: query, schema: {type: boolean, default: false}}
        - {name: showResumeKey, in: query, schema: {type: boolean, default: false}}
        - {name: resumeKey, in: query, schema: {type: string}}
        - {name: resolveRevisits, in: query, schema: {type: boolean, default: false}}
        - {name: filter, in: query, schema: {type: array, maxItems: 32, items: {type: string}}}
        - {name: collapse, in: query, schema: {type: array, maxItems: 32, items: {type: string}}}
        - {name: collapseTime, in: query, schema: {type: integer, minimum: 0}}
        - {name: output, in: query, schema: {enum: [json, cdxj, text]}}
        - {name: fl, in: query, schema: {type: string}}
        - {name: gzip, in: query, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: A line for each capture, or the number of pages
          content:
            text/plain: {}
            text/x-ndjson: {}
            application/json:
              schema:
                type: object
                required: [pages, pageSize, blocks]
                additionalProperties: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/versions:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      summary: The versions that are kept
      responses:
        "200":
          description: The versions
          content: {application/json: {schema: {$ref: "#/components/schemas/Versions"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/rollback:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      summary: Make a kept version current again
      parameters:
        - {name: version, in: query, description: By default the one before, schema: {type: integer, minimum: 1}}
        - *discard
      responses:
        "200":
          description: The versions, afterwards
          content: {application/json: {schema: {$ref: "#/components/schemas/Versions"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/takedowns:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      summary: The table's takedowns, oldest first, and lifted ones too. It takes the right to write
      responses:
        "200":
          description: The takedowns
          content:
            application/json:
              schema:
                type: object
                required: [takedowns]
                properties: {takedowns: {type: array, items: {$ref: "#/components/schemas/Takedown"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Hide keys from every new read of any version. A later submit leaves them out, and a merge keeps them stored
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: At most 256 KiB, with at least one URL, prefix or key
              additionalProperties: false
              properties:
                urls: {type: array, items: {type: string}, description: As `takedown add --url`}
                prefixes: {type: array, items: {type: string, minLength: 1}}
                keys: {type: array, items: {type: string}}
                reason: {type: string, maxLength: 1000}
      responses:
        "201":
          description: The takedown, which is durable and in force
          content: {application/json: {schema: {$ref: "#/components/schemas/Takedown"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/takedowns/{takedown}/lift:
    parameters:
      - {$ref: "#/components/parameters/table"}
      - {name: takedown, in: path, required: true, schema: {type: string, pattern: "^[0-9]+$"}}
    post:
      summary: End a takedown. Keys that are still stored show again
      responses:
        "200":
          description: The takedown, afterwards
          content: {application/json: {schema: {$ref: "#/components/schemas/Takedown"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/backup:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      summary: Back the table up, and answer when that is done. A repeat resumes it. See backup.md.
      parameters:
        - &place {name: place, in: query, required: true, description: "An absolute path, or s3://", schema: {type: string}}
        - {name: keep, in: query, description: Backups; by default all, schema: {type: integer, minimum: 1}}
        - {name: from_scratch, in: query, schema: {type: boolean}}
        - {name: verify, in: query, schema: {type: boolean}}
        - {name: quick, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: The backup
          content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups:
    get:
      summary: The backups at a place, oldest first. It needs a token that may write their table
      parameters: [*place]
      responses:
        "200":
          description: The backups
          content: {application/json: {schema: {type: object, required: [table, backups], properties: {table: {type: string}, backups: {type: array, items: {$ref: "#/components/schemas/Backup"}}, warning: {type: string, description: Empty unless this cluster has made a later backup there}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/restore:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      summary: Start a job that restores a backup. The token must be for the table that was backed up too
      parameters: [*place, {name: version, in: query, schema: {type: integer}}, {name: backup, in: query, schema: {type: integer}},
        *discard, *from_scratch, *patience, *allow_empty, *max_shrink, *keep, *priority, *request_id,
        {$ref: "#/components/parameters/if_version"}, {$ref: "#/components/parameters/If-Match"}, {$ref: "#/components/parameters/If-None-Match"}]
      responses:
        "202":
          description: The job is accepted. Its commit adds the takedowns
          content: {application/json: {schema: {$ref: "#/components/schemas/Accepted"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/views:
    get:
      summary: The views. Their keys and captures are read under /v1/tables
      responses:
        "200":
          description: The views
          content: {application/json: {schema: {type: object, required: [views], properties: {views: {type: array, items: {$ref: "#/components/schemas/View"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/views/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      summary: Make a view. 409 if the name is a table's, or a view's with other tables
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/View"}}}}
      responses:
        "201":
          description: The view
          content: {application/json: {schema: {$ref: "#/components/schemas/View"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Remove a view, but not its tables
      responses:
        "200":
          description: It is gone
          content: {application/json: {schema: {type: object, required: [removed]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      summary: The tokens that have one right. Only the cluster's own token may manage them
      responses:
        "200":
          description: The tokens
          content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Make a token. 409 if the name is taken
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
      responses:
        "201":
          description: The token
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    delete:
      summary: Revoke a token
      responses:
        "200":
          description: Every node refuses it
          content: {application/json: {schema: {type: object, required: [revoked]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/output-roots:
    get:
      summary: The output roots that have an identity
      responses:
        "200":
          description: The roots
          content:
            application/json:
              schema:
                type: object
                required: [output_roots]
                properties: {output_roots: {type: array, items: {$ref: "#/components/schemas/OutputRoot"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Give an output root a new identity. Only nodes that see it will export there
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [root]
              additionalProperties: false
              properties:
                root: {type: string, description: "An absolute path or an s3:// prefix"}
                node: {type: string, description: A node that sees the right one. Without it all machines must agree}
      responses:
        "200":
          description: The root, which is durably recorded
          content: {application/json: {schema: {$ref: "#/components/schemas/OutputRoot"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      summary: The nodes, as of their last heartbeats
      responses:
        "200":
          description: The leader's view
          content:
            application/json:
              schema:
                type: object
                required: [leader, epoch, nodes]
                properties:
                  leader: {type: string}
                  epoch: {type: integer}
                  nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Metrics of the whole cluster, for Prometheus
      responses:
        "200": {description: The text exposition format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics/node:
    get:
      summary: Only the metrics that this node alone knows, of its disk and its look-ups
      responses:
        "200": {description: The text exposition format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      summary: Whether a leader answers this node, so that it can serve. If not, 503.
      security: []
      parameters:
        - {name: for, in: query, description: "With `reads`, a keeper may answer in the leader's place", schema: {const: reads}}
      responses:
        "200":
          description: It can serve
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {const: ok}}}
        default: {$ref: "#/components/responses/Error"}
  /outback/{table}:
    parameters: [{$ref: "#/components/parameters/table"}]
    get:
      summary: One of OutbackCDX's queries. appends.md lists the parameters.
      responses: &outback_answers
        "200":
          description: As OutbackCDX words it
          content: {text/plain: {}, application/xml: {}, application/json: {schema: {type: array}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Append the CDX or CDXJ lines in the body, with keys made from their URLs
      parameters: [{name: badLines, in: query, schema: {enum: [error, skip]}}]
      responses: *outback_answers
  /outback/{table}/delete:
    parameters: [{$ref: "#/components/parameters/table"}]
    post:
      summary: Remove the captures in the body
      parameters: [{name: recanonicalize, in: query, description: 0 takes their keys as given, schema: {enum: [0, 1]}}]
      responses: *outback_answers

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The file `token` in the cluster's secrets folder, or a token with the right that the request needs
  parameters:
    job: {name: job, in: path, required: true, schema: {$ref: "#/components/schemas/JobId"}}
    table:
      name: table
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9._-]{0,199}(@[0-9]+)?$"}
    if_version: {name: if_version, in: query, schema: {$ref: "#/components/schemas/IfVersion"}}
    If-Match: {name: If-Match, in: header, description: "ETags, or *; else 412", schema: {type: string}}
    If-None-Match: {name: If-None-Match, in: header, description: "ETags, or *; else 412", schema: {type: string}}
  responses:
    Error:
      description: What went wrong, and what to do next
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
    Keys:
      description: Keys in order, each ended by LF. Many come in chunks, and a read that fails has no last chunk.
      headers:
        ETag: {description: Names this version of the table, schema: {type: string}}
        Prefixsort-Job:
          description: The job that made this version of the table
          schema: {$ref: "#/components/schemas/JobId"}
      content: {text/plain: {}}
  schemas:
    JobId: {type: string, pattern: "^[0-9a-f]{12}$"}
    Name: {type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9._-]{0,199}$"}
    PartSize: {type: [string, integer], default: 256M}
    Mirror: {enum: [after-commit, before-commit, never], default: after-commit}
    Optimize: {enum: [bytes, cpu], default: bytes}
    Patience: {type: string, default: 10m}
    Priority: {enum: [high, normal, low], default: normal}
    RequestId: {type: string, maxLength: 200, description: "A repeat of the request gives the first job; any other use gets 409. See commands.md"}
    AllowEmpty: {type: boolean, default: false, description: No keys may replace a table that has some}
    MaxShrink: {type: [number, string], description: Fail if the table would lose over this percentage of keys}
    IfVersion: {type: [integer, string], description: Fail unless the table is at this version; 0 for no table}
    Keep: {type: [integer, string], description: How many versions the table keeps from now on; 2 at first}
    Timestamp: {type: string, pattern: "^[0-9]{0,17}$"}
    Takedown:
      type: object
      required: [id, state, added_unix_ms, lifted_unix_ms, prefixes, keys, reason]
      properties:
        id: {type: string}
        state: {enum: [active, lifted]}
        added_unix_ms: {type: integer}
        lifted_unix_ms: {type: [integer, "null"]}
        added_by: {type: [string, "null"], description: "A token's name; null if release 0.9.0 or earlier did it"}
        lifted_by: {type: [string, "null"]}
        prefixes: {type: array, items: {type: string}}
        forgotten_prefixes: {type: integer, description: How many more it had; a lifted one keeps only its first 2 KiB}
        keys: {type: integer, description: How many whole keys it names}
        reason: {type: string}
        view: {type: [string, "null"], description: "The view that it was added to, under whose name it is lifted"}
        hidden_keys: {type: [integer, "null"], description: "Only in the answer to `urls`: the stored keys under its prefixes, if they could be counted"}
    Backup:
      type: object
      required: [backup, version, job, made_unix_ms, keys, bytes, stored_bytes, added_bytes]
      properties:
        job: {$ref: "#/components/schemas/JobId"}
        warning: {type: string, description: "Of damage to earlier backups, files that were left, or takedowns that the cluster does not know"}
        unread_bytes: {type: integer, description: Of old files that a quick backup has trusted}
      additionalProperties: {type: integer}
    View:
      type: object
      required: [tables]
      properties:
        name: {type: string, readOnly: true}
        tables: {type: array, items: {type: string}, minItems: 1, maxItems: 32}
    Token:
      type: object
      required: [allow]
      properties:
        name: {type: string, maxLength: 100}
        allow: {enum: [read, append, "read,append", write]}
        tables: {type: array, items: {type: string}, description: "For all tables: left out of a request, and empty in an answer"}
        created_unix_ms: {type: integer, readOnly: true}
        token: {type: string, readOnly: true, description: Only when it is made}
    OutputRoot:
      type: object
      required: [root, identity, recorded_unix_ms]
      properties:
        root: {type: string}
        identity: {type: string, description: The name of an empty file in the root}
        recorded_unix_ms: {type: integer}
        nodes: {type: array, items: {type: string}, description: Those that see it; only in the answer to a POST}
    Versions:
      type: object
      required: [current, keep, versions]
      properties:
        current: {type: integer, description: 0 if the table was removed just after a rollback}
        keep: {type: integer}
        versions:
          type: array
          items:
            $ref: "#/components/schemas/Stored"
            required: [version, current, mirrored, parts]
            properties: {current: {type: boolean}, mirrored: {type: boolean}, parts: {type: integer}}
    Accepted: {type: object, required: [job], properties: {job: {$ref: "#/components/schemas/JobId"}}}
    JobRequest:
      type: object
      required: [table]
      anyOf: [{required: [dataset]}, {required: [shared]}, {required: [local]}, {required: [merge]}]
      additionalProperties: false
      properties:
        table: {$ref: "#/components/schemas/Name"}
        dataset: {type: [string, array], description: The names of datasets}
        shared:
          type: [string, array]
          description: Absolute or s3:// patterns of files that every node can read, or @ and a list of such files
        local: {type: [string, array], description: "Absolute patterns of each node's own files; {node} is its name"}
        part_size: {$ref: "#/components/schemas/PartSize"}
        mirror: {$ref: "#/components/schemas/Mirror"}
        optimize: {$ref: "#/components/schemas/Optimize"}
        patience: {$ref: "#/components/schemas/Patience"}
        unique: {type: boolean, default: false}
        skip_cdx_header: {type: boolean, default: false}
        nodes: {type: string, description: "Who holds `local` input, as in n0,n1 or ^n3; by default all but retired nodes"}
        allow_empty: {$ref: "#/components/schemas/AllowEmpty"}
        max_shrink: {$ref: "#/components/schemas/MaxShrink"}
        if_version: {$ref: "#/components/schemas/IfVersion"}
        keep: {$ref: "#/components/schemas/Keep"}
        priority: {$ref: "#/components/schemas/Priority"}
        request_id: {$ref: "#/components/schemas/RequestId"}
        merge: {type: boolean, default: false, description: "Add the input, if any, to the table"}
        remove: {$ref: "#/components/schemas/Remove"}
        remove_prefix: {$ref: "#/components/schemas/RemovePrefix"}
        discard_appended: {type: boolean}
        keep_removed: {$ref: "#/components/schemas/KeepRemoved"}
        undo_removals: {$ref: "#/components/schemas/UndoRemovals"}
        from_scratch: {$ref: "#/components/schemas/FromScratch"}
    Remove: {type: array, items: {type: string}, description: Keys of which every copy is left out}
    RemovePrefix: {type: array, items: {type: string}, description: Keys that start so are left out}
    KeepRemoved: {type: boolean, default: false, description: Leave out what merges and deletes have removed}
    UndoRemovals: {type: boolean, default: false, description: "Take such keys back, and forget their removal"}
    FromScratch: {type: boolean, default: false, description: Use nothing of the current version}
    JobState:
      type: object
      required: [job, table, state, submitted_unix_ms, seconds, mirror_state]
      properties:
        job: {$ref: "#/components/schemas/JobId"}
        table: {type: string, description: Empty while input is being loaded}
        state: {enum: [loading, queued, running, committed, failed, cancelled]}
        version: {type: integer, description: That the job has committed}
        error: {type: string}
        submitted_unix_ms: {type: integer}
        seconds: {type: number}
        mirror_state: {enum: [none, running, done, "off"]}
    Job:
      $ref: "#/components/schemas/JobState"
      required: [phase, done, total, stragglers]
      properties:
        phase: {type: string}
        done: {type: integer, description: "Of the phase, in the unit of `total`"}
        total: {type: integer}
        input_bytes: {type: integer, description: "While the job runs, once it is known"}
        waiting_for: {type: string}
        limited_by: {enum: [links, cores, disks, ""]}
        stragglers: {type: array, items: {type: string}}
    Bytes:
      type: object
      required: [sort, replication, mirror, upkeep, load]
      additionalProperties: {type: integer}
    Explanation:
      $ref: "#/components/schemas/Job"
      description: explain.md says how these are counted. Times are seconds from submission.
      required: [measured_nodes, unmeasured, link_mbit, started, planned, to_verdict, to_mirror, phases, timeline]
      properties:
        measured_nodes: {type: integer}
        unmeasured: {type: array, items: {type: string}}
        link_mbit: {type: [number, "null"]}
        started: {type: number, description: 0 while the job runs}
        planned: {type: [number, "null"]}
        to_verdict: {$ref: "#/components/schemas/Stretch"}
        to_mirror: {oneOf: [{$ref: "#/components/schemas/Stretch"}, {type: "null"}], description: Null unless copies follow the commit}
        phases:
          type: array
          items:
            type: object
            required: [phase, nodes, half, most, last, last_nodes]
            properties:
              phase: {enum: [read, sorted, ranges, mirror]}
              nodes: {type: integer}
              half: {type: [number, "null"]}
              most: {type: [number, "null"]}
              last: {type: [number, "null"]}
              last_nodes:
                type: array
                items:
                  type: object
                  required: [name, seconds, cause, evidence]
                  properties:
                    cause: {enum: [fault, more work, slower disk, slower machine, slower link, more CPU, waiting, unclear]}
        timeline:
          type: array
          description: Means over the nodes. The last three are shares of the step, and `cpu` is this program's part of `busy`.
          items: {type: object, required: [until, mbit, busy, cpu, disk], additionalProperties: {type: number}}
    Stretch:
      type: object
      description: What the nodes measure is null if none has measured the job.
      required: [seconds, bytes_a_node, link_limit, core_limit, shares_until, shares, median_node]
      properties:
        seconds: {type: number}
        bytes_a_node: {type: integer}
        link_limit: {type: [number, "null"]}
        core_limit: {type: [number, "null"]}
        shares_until: {type: number}
        shares:
          type: [object, "null"]
          required: [computing, sending, both, on_disk, waiting_for_start, waiting_for_plan, waiting_for_others]
          additionalProperties: {type: number}
        median_node: {type: [object, "null"], required: [cpu_seconds, disk_read_bytes, disk_written_bytes]}
    Report:
      $ref: "#/components/schemas/JobState"
      description: commands.md explains these fields, and some more.
      required: [keys, input_keys, input_bytes, dropped, parts, nodes, distinguishing_prefix_sum, sort_bound,
                 crash_free, bytes, total_bytes, unknown, per_node]
      properties:
        keys: {type: integer}
        input_keys: {type: integer}
        input_bytes: {type: integer}
        dropped: {type: object, required: [duplicates, headers, removed], additionalProperties: {type: integer}}
        parts: {type: integer}
        nodes: {type: integer}
        distinguishing_prefix_sum: {type: [integer, "null"], description: Null until all keys have been merged}
        sort_bound: {type: [integer, "null"], description: Null until all keys have been merged}
        crash_free: {type: boolean}
        crashed: {type: array, items: {type: string}}
        repeated_bytes: {type: integer}
        base_version: {type: integer, description: "The version that was reused, or 0"}
        changed: {type: object, required: [added, removed], additionalProperties: {type: integer}}
        changed_exact: {type: boolean, description: "If false, both counts may be too high, by the same number"}
        removals:
          type: object
          properties:
            kept_out: {type: integer, description: Keys that keep_removed left out}
            remembered: {type: boolean, description: False if the table has had too many to remember}
        merged_keys_at_risk: {type: integer, description: "If it dropped keys, how many merges had added since the last submit"}
        unchecked_objects: {type: integer, description: S3 objects that had no checksum to compare}
        files_reused: {type: integer}
        files_unused: {type: string, description: "Why it read the files of its base again, if it did"}
        hashes_unused: {type: string, description: "Why it then sorted all keys and not only the new ones, if it did"}
        base_unused: {type: string, description: "Why the job chose to start from scratch, if it did"}
        bytes: {$ref: "#/components/schemas/Bytes"}
        total_bytes: {type: integer}
        unknown: {type: array, items: {type: string}}
        per_node:
          type: array
          items:
            type: object
            required: [name, sent, received, peak_memory_bytes, cpu_seconds, bytes]
            properties:
              name: {type: string}
              sent: {type: integer}
              received: {type: integer}
              peak_memory_bytes: {type: integer}
              cpu_seconds: {type: number}
              input_files: {type: integer}
              input_bytes: {type: integer}
              bytes: {$ref: "#/components/schemas/Bytes"}
    Stored:
      type: object
      required: [name, job, keys, bytes, stored_bytes, committed_unix_ms, rack_safe, at_risk, unreadable]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        job: {$ref: "#/components/schemas/JobId"}
        version: {type: integer, description: Of a table}
        keys: {type: integer}
        bytes: {type: integer, description: Each key with one LF}
        stored_bytes: {type: integer}
        committed_unix_ms: {type: integer}
        rack_safe: {type: [boolean, "null"], description: Whether all of it has copies in two racks now; null with under two racks}
        at_risk: {type: integer, description: Ranges or chunks that would not survive one more lost machine}
        unreadable: {type: integer, description: Ranges or chunks that cannot be read now}
    Part:
      type: object
      required: [part, keys, bytes, machines, nodes, mirrored, at_risk]
      properties:
        part: {type: integer}
        keys: {type: integer}
        bytes: {type: integer}
        machines: {type: array, items: {type: string}, description: The live machines that hold it whole}
        nodes: {type: array, items: {type: string}}
        mirrored: {type: boolean}
        at_risk: {type: boolean}
    Node:
      type: object
      description: Counters start at 0 when the node does.
      required: [name, machine, up, drained, sent, received]
      properties:
        name: {type: string}
        machine: {type: string}
        up: {type: boolean}
        drained: {type: boolean}
        disk_failed: {type: boolean, description: None of its files counts as a copy}
        files: {type: integer}
        stored_bytes: {type: integer}
        oldest_check_age_seconds: {type: integer, description: The longest that one of its files has gone unchecked}
        tasks: {type: integer}
        waiting_on: {type: [string, "null"], description: The node that holds up a range here}
        connections: {type: integer}
        memory_bytes: {type: integer}
        cpu_seconds: {type: number}
        input_bytes: {type: integer}
        sent: {$ref: "#/components/schemas/Bytes"}
        received: {type: integer}
