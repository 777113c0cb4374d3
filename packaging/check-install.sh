#!/usr/bin/env bash
# Installs both commands outside the checkout in two ways, and runs the demo from each installation: from the
# output of `cargo package`, and by `cargo install --git`. It uses the committed state.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
export CARGO_TARGET_DIR=$directory/target

git clone -q "$repository" "$directory/source"
cd "$directory/source"
packages=(cistern-{ledger,code,protocol,store,node,cli,testnet})
# The installation below builds every package, which is all that verification would do.
cargo package --quiet --no-verify "${packages[@]/#/--package=}"

mkdir "$directory/unpacked"
cd "$directory/unpacked"
patches=()
for package in "${packages[@]}"; do
  mkdir "$package"
  tar -xzf "$CARGO_TARGET_DIR"/package/"$package"-[0-9]*.crate -C "$package" --strip-components=1
  # The packages are in no registry, so they find each other by path.
  patches+=(--config "patch.crates-io.$package.path='$PWD/$package'")
done
for package in cistern-cli cistern-testnet; do
  cargo install --quiet --root "$directory/from-package" --path "$package" "${patches[@]}"
done
cargo install --quiet --locked --root "$directory/from-git" --git "file://$repository" cistern-cli cistern-testnet

for installation in from-package from-git; do
  binaries=$directory/$installation/bin
  echo "$installation: $("$binaries/cistern" --version)"
  "$binaries/cistern-testnet" demo --node-binary "$binaries/cistern"
done
