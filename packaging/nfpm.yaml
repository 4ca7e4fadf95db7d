name: recant
arch: ${ARCH}
version: ${VERSION}
section: database
maintainer: Harbor Mutual <recant@harbor-mutual.example>
description: Record store that keeps every change and can undo a bad job
license: Apache-2.0
depends: [adduser]
recommends: [ca-certificates]
umask: 0o022
contents:
  - {src: dist/recant, dst: /usr/bin/recant}
  - {src: packaging/recant@.service, dst: /usr/lib/systemd/system/recant@.service}
  - {src: packaging/default, dst: /etc/default/recant, type: config|noreplace}
  - {src: packaging/alerts.yml, dst: /usr/share/recant/alerts.yml}
  - {src: dist/completion.bash, dst: /usr/share/bash-completion/completions/recant}
  - {src: dist/completion.zsh, dst: /usr/share/zsh/vendor-completions/_recant}
  - {src: dist/completion.fish, dst: /usr/share/fish/vendor_completions.d/recant.fish}
  # The manual, the clients and all that they link to keep their places in the repository, so that the links work.
  - {src: "*.md", dst: /usr/share/doc/recant/}
  - {src: docs/*.md, dst: /usr/share/doc/recant/docs/}
  - {src: docs/openapi.yaml, dst: /usr/share/doc/recant/docs/openapi.yaml}
  - {src: docs/images, dst: /usr/share/doc/recant/docs/images, type: tree}
  - {src: journal, dst: /usr/share/doc/recant/journal, type: tree}
  - {src: internal/audit/README.md, dst: /usr/share/doc/recant/internal/audit/README.md}
  - {src: internal/replication/README.md, dst: /usr/share/doc/recant/internal/replication/README.md}
  - {src: internal/sched/README.md, dst: /usr/share/doc/recant/internal/sched/README.md}
  - {src: internal/rollback/README.md, dst: /usr/share/doc/recant/internal/rollback/README.md}
  - {src: internal/tools/drill/check/README.md, dst: /usr/share/doc/recant/internal/tools/drill/check/README.md}
  - {src: examples/policies/policies.go, dst: /usr/share/doc/recant/examples/policies/policies.go}
  - {src: recantpb/*.proto, dst: /usr/share/doc/recant/recantpb/}
  - {src: python/recant.py, dst: /usr/share/doc/recant/python/recant.py}
  - {src: python/pyproject.toml, dst: /usr/share/doc/recant/python/pyproject.toml}
  - {src: java/pom.xml, dst: /usr/share/doc/recant/java/pom.xml}
  - {src: java/src/main, dst: /usr/share/doc/recant/java/src/main, type: tree}
  - {src: java/example, dst: /usr/share/doc/recant/java/example, type: tree}
  - {src: LICENSE, dst: /usr/share/doc/recant/copyright}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
