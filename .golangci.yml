version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - forbidigo
    - gocritic
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    forbidigo:
      forbid:
        - pattern: \.UnmarshalVT$
          msg: use strict.Unmarshal, which refuses fields that this build does not know
  exclusions:
    rules:
      - linters: [forbidigo]
        path: _test\.go$|base/(strict|vtcodec)/|grpcapi/decode\.go
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
