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
  - {src: docs/*.md, dst: /usr/share/doc/recant/}
  - {src: docs/openapi.yaml, dst: /usr/share/doc/recant/openapi.yaml}
  - {src: docs/images, dst: /usr/share/doc/recant/images, type: tree}
  - {src: LICENSE, dst: /usr/share/doc/recant/copyright}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
