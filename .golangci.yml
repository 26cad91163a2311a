version: "2"

run:
  tests: true
  # Concurrent runs in other checkouts need not wait for this one.
  allow-parallel-runners: true
  build-tags:
    - s3server

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - exhaustive
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - godox
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - predeclared
    - reassign
    - revive
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      # Dependencies point down the table in docs/internals/architecture.md.
      rules:
        library:
          files: ["!$test", "!**/internal/lab/**", "!**/cmd/**"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/lab
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/format
            - pkg: github.com/nuvola-fleet/ledger/internal/policy
            - pkg: github.com/nuvola-fleet/ledger/internal/storeio
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery
            - pkg: github.com/nuvola-fleet/ledger/internal/partition
            - pkg: github.com/nuvola-fleet/ledger/internal/conflict
            - pkg: github.com/nuvola-fleet/ledger/internal/read
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        overload:
          files: ["**/internal/overload/**", "!$test"]
          allow:
            - $gostd
            - github.com/nuvola-fleet/ledger/internal/base
        format:
          files: ["**/internal/format/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/policy
            - pkg: github.com/nuvola-fleet/ledger/internal/layout
            - pkg: github.com/nuvola-fleet/ledger/internal/storeio
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery
            - pkg: github.com/nuvola-fleet/ledger/internal/partition
            - pkg: github.com/nuvola-fleet/ledger/internal/conflict
            - pkg: github.com/nuvola-fleet/ledger/internal/read
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        policy:
          files: ["**/internal/policy/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/format
            - pkg: github.com/nuvola-fleet/ledger/internal/storeio
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery
            - pkg: github.com/nuvola-fleet/ledger/internal/partition
            - pkg: github.com/nuvola-fleet/ledger/internal/conflict
            - pkg: github.com/nuvola-fleet/ledger/internal/read
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        layout:
          files: ["**/internal/layout/**", "**/internal/placement/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/storeio
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery
            - pkg: github.com/nuvola-fleet/ledger/internal/partition
            - pkg: github.com/nuvola-fleet/ledger/internal/conflict
            - pkg: github.com/nuvola-fleet/ledger/internal/read
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        storeio:
          files: ["**/internal/storeio/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery
            - pkg: github.com/nuvola-fleet/ledger/internal/partition
            - pkg: github.com/nuvola-fleet/ledger/internal/conflict
            - pkg: github.com/nuvola-fleet/ledger/internal/read
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        delivery:
          files: ["**/internal/delivery/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/partition
            - pkg: github.com/nuvola-fleet/ledger/internal/conflict
            - pkg: github.com/nuvola-fleet/ledger/internal/read
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        partition:
          files: ["**/internal/partition/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/conflict
            - pkg: github.com/nuvola-fleet/ledger/internal/read
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        # A writer's state machine performs no I/O.
        machine:
          files: ["**/internal/partition/writer/machine/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/objectstore
            - pkg: github.com/nuvola-fleet/ledger/internal/storeio
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery/peer
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery/mailbox
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery/outbox
            - pkg: github.com/nuvola-fleet/ledger/internal/partition
        conflict:
          files: ["**/internal/conflict/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/read
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        read:
          files: ["**/internal/read/**", "**/internal/feed/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/txn
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        txn:
          files: ["**/internal/txn/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/engine
            - pkg: github.com/nuvola-fleet/ledger/internal/jobs
        # The protocol reaches a head only through package partition.
        protocol:
          files: ["**/internal/txn/**", "**/internal/read/**", "**/internal/feed/**", "**/internal/conflict/**", "!$test"]
          deny:
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery/peer
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery/mailbox
            - pkg: github.com/nuvola-fleet/ledger/internal/delivery/outbox
            - pkg: github.com/nuvola-fleet/ledger/internal/partition/cache
            - pkg: github.com/nuvola-fleet/ledger/internal/partition/writer
            - pkg: github.com/nuvola-fleet/ledger/internal/placement
    forbidigo:
      forbid:
        - pattern: \.(Peers|IsPartial|Partial)$
          msg: ask the view what it proves, or move the decision into package partition
    exhaustive:
      default-signifies-exhaustive: true
    govet:
      enable:
        - nilness
        - unusedwrite
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling # Unchecked Close, Flush, Remove and Print calls.
    rules:
      - path-except: ^internal/(txn|read|feed|conflict)/
        linters: [forbidigo]
      - path: _test\.go$
        linters: [forbidigo]
      # Doc comments are mandatory in the public packages only.
      - path: ^(internal|cmd|examples)/
        linters: [revive]
        text: "^exported: exported "

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
