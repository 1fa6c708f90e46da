#!/bin/bash
# Usage: procedures/build.sh [--check] [PACKAGE...]
#
# Builds every binary of the given packages (default: all) into modules/NAME.wasm. The bytes depend
# on the sources, Cargo.lock and the rustc version, not on the location of the checkout.
# With --check, compares with the committed modules instead of replacing them.
# Requires `rustup target add wasm32-wasip1`.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")"

is_check=false
packages=()
for argument in "$@"; do
    case $argument in
        --check) is_check=true ;;
        *) packages+=("$argument") ;;
    esac
done

cargo fetch --quiet
if [ ${#packages[@]} = 0 ]; then
    mapfile -t packages < <(cargo tree --workspace --depth 0 --prefix none | awk 'NF { print $1 }')
fi

# The stack is part of the initial memory, which the sandbox maps and resets for every execution.
flags=(
    -Ctarget-feature=+simd128
    -Clink-arg=-zstack-size=65536
    "--remap-path-prefix=$(dirname "$PWD")=/hashfold"
    "--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=/cargo"
)
for registry in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
    flags+=("--remap-path-prefix=$registry=/registry")
done
CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f' && echo "${flags[*]}")
export CARGO_ENCODED_RUSTFLAGS

# One package at a time, because Cargo unifies the features of packages that it builds together.
for package in "${packages[@]}"; do
    modules=$(
        cargo build --release --target wasm32-wasip1 --target-dir target --package "$package" \
            --message-format json-render-diagnostics |
            sed -n 's/.*"executable":"\([^"]*\.wasm\)".*/\1/p'
    )
    for module in $modules; do
        if [ "$package" = arrays ]; then
            # The hash also selects the Python package's rules, which this custom section numbers.
            { cat "$module" && printf '\0\12\10revision5'; } >target/arrays.wasm
            module=target/arrays.wasm
        fi
        if $is_check; then
            cmp "$module" "modules/$(basename "$module")"
        else
            install -m 644 "$module" modules/
        fi
    done
done
