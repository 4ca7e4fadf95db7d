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
      analyze-types: true
      forbid:
        - pattern: ^store\.Writer\.(Append|AppendEdit|Supersede)$
          msg: use package gate, which makes the checks that apply to a change
        - pattern: \.UnmarshalVT$
          msg: use strict.Unmarshal, which refuses fields that this build does not know
  exclusions:
    rules:
      - linters: [forbidigo]
        path: _test\.go$|base/(strict|vtcodec)/|grpcapi/decode\.go
      - linters: [forbidigo]
        path: internal/(store|gate)/
        text: use package gate
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
