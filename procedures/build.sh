#!/bin/bash
# Usage: procedures/build.sh [--check] [PACKAGE...]
#
# Builds every binary of the given packages (default: all) into modules/NAME.wasm. The bytes depend
# on the sources, Cargo.lock and the rustc version, not on the location of the checkout.
# With --check, compares with the committed modules instead of replacing them.
# Requires `rustup target add wasm32-wasip1`. The package `arrays` requires instead Rust 1.96 with
# the target wasm32-unknown-unknown, and Debian's wasi-libc and clang-19.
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

# Prints the paths of the modules that a Cargo command builds.
build_modules() {
    cargo "$1" --release --target-dir target --message-format json-render-diagnostics "${@:2}" |
        sed -n 's/.*"executable":"\([^"]*\.wasm\)".*/\1/p'
}

# The C library's exp, log and pow are faster than those of the target. The kernels' measured fuel
# (`crates/estimate/src/kernel_fuel.json`) is that of a build without LTO.
build_kernels() {
    CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 CC=clang-19 AR=ar \
        build_modules rustc --target wasm32-unknown-unknown --package arrays "$@" \
        -- -Lnative=/usr/lib/wasm32-wasi -lstatic=c
}

# One package at a time, because Cargo unifies the features of packages that it builds together.
for package in "${packages[@]}"; do
    if [ "$package" = arrays ]; then
        modules="target/arrays_extended.wasm target/arrays.wasm"
        cp "$(build_kernels --features extended)" target/arrays_extended.wasm
        cp "$(build_kernels)" target/arrays.wasm
        # The name of this custom section makes the hash of the kernels cover the extended module.
        printf '\0\101\100%.64s' "$(sha256sum <target/arrays_extended.wasm)" >>target/arrays.wasm
    else
        modules=$(build_modules build --target wasm32-wasip1 --package "$package")
    fi
    for module in $modules; do
        if $is_check; then
            cmp "$module" "modules/$(basename "$module")"
        else
            install -m 644 "$module" modules/
        fi
    done
done
