"""The package's maintenance commands."""

import argparse
import sys

from hashfold.errors import HashfoldError
from hashfold.functions.runtime import install_runtime

if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m hashfold")
    parser.add_subparsers(dest="command", required=True).add_parser(
        "install-runtime",
        help="build the interpreter for Python functions, which takes minutes, and print its path",
    )
    parser.parse_args()
    try:
        print(install_runtime())
    except HashfoldError as error:
        sys.exit(f"error: {error}")
