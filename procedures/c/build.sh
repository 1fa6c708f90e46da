#!/bin/bash
# Builds every C procedure into ../modules/NAME.wasm. The bytes depend on the toolchain's version.
# Requires the Debian packages clang-19, lld-19, wasi-libc and libclang-rt-19-dev-wasm32.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")"

for source in *.c; do
    module=../modules/${source%.c}.wasm
    clang-19 --target=wasm32-wasi --sysroot=/usr -O2 -s -Wall -Wextra -Werror \
        -I../../crates/guest/include "$source" -o "$module"
    chmod 644 "$module"
done
