#!/usr/bin/env bash
# Builds target/debian/cistern_VERSION_ARCHITECTURE.deb, and prints its path. Needs dpkg-dev.
# Usage: build-deb.sh [amd64|arm64] [BINARY]
# Without BINARY it makes a release build. Another architecture than the host's needs its Rust target and Debian's cross compiler.
set -euo pipefail
cd "$(dirname "$0")/.."
host_architecture=$(dpkg --print-architecture)
architecture=${1:-$host_architecture}
cpu=$(dpkg-architecture --host-arch "$architecture" --query DEB_HOST_GNU_CPU 2>/dev/null)

host_binary=${2:-target/release/cistern}
binary=$host_binary
if (($# < 2)); then
  cargo build --release --locked -p cistern-cli
  if [[ $architecture != "$host_architecture" ]]; then
    target=$cpu-unknown-linux-gnu
    cargo build --release --locked -p cistern-cli --target "$target" --config "target.$target.linker='$cpu-linux-gnu-gcc'"
    binary=target/$target/release/cistern
  fi
fi

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
umask 022
chmod 0755 "$root"
install -D --strip --strip-program "$cpu-linux-gnu-strip" "$binary" "$root/usr/bin/cistern"
install -D -m 0644 packaging/cistern.toml -t "$root/etc/cistern"
install -D -m 0644 README.md CHANGELOG.md packaging/alerts.yml -t "$root/usr/share/doc/cistern"
install -D -m 0644 docs/*.md -t "$root/usr/share/doc/cistern/docs"
cat LICENSE-MIT LICENSE-APACHE >"$root/usr/share/doc/cistern/copyright"
install -D -m 0755 packaging/debian/{postinst,prerm,postrm} -t "$root/DEBIAN"
echo /etc/cistern/cistern.toml >"$root/DEBIAN/conffiles"

# Writes standard input to the path $1 of the package.
add_file() { install -D -m 0644 /dev/stdin "$root/$1"; }
sed -n 's|/usr/local/bin/|/usr/bin/|; /^\[Unit\]/,$p' packaging/cistern.service | add_file lib/systemd/system/cistern.service
"$host_binary" completions bash | add_file usr/share/bash-completion/completions/cistern
"$host_binary" completions zsh | add_file usr/share/zsh/vendor-completions/_cistern
"$host_binary" completions fish | add_file usr/share/fish/vendor_completions.d/cistern.fish

version=$("$host_binary" --version | cut -d ' ' -f 2)
glibc_version=$(readelf --version-info "$binary" | grep -oP 'GLIBC_\K[0-9.]+' | sort --version-sort | tail -n 1)
add_file DEBIAN/control <<END
Package: cistern
Version: $version
Architecture: $architecture
Maintainer: The Cistern project
Installed-Size: $(du --summarize --apparent-size --block-size 1024 "$root" | cut -f 1)
Depends: libc6 (>= $glibc_version), libgcc-s1, init-system-helpers
Section: net
Priority: optional
Description: peer storage layer for a ledger
 A node keeps a small slice of a ledger's history as fountain-coded droplets,
 and rebuilds and verifies blocks from peers that may lie.
END
package=target/debian/cistern_${version}_$architecture.deb
mkdir -p target/debian
dpkg-deb -Zgzip --root-owner-group --build "$root" "$package" >&2
echo "$package"
