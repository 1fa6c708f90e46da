"""A key that the nodes cannot read affects only the patterns that match it."""

import http.server
import threading
import urllib.parse
from collections.abc import Iterator
from typing import Any

import hashfold
import pytest
import xarray as xr

CONTENTS = bytes(xr.Dataset({"tas": ("x", [1.0, 2, 3])}).to_netcdf(engine="scipy"))
KEYS = ["/a.txt", "raw//log/a.txt", "raw/../a.txt", "raw/a\r.txt", "raw/1/a.nc", "raw/1//b.nc4"]


class BucketHandler(http.server.BaseHTTPRequestHandler):
    """Each of `KEYS` has `CONTENTS`. A server of files could not have these keys."""

    def do_GET(self) -> None:
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        prefix, entries, body = query.get("prefix", ""), set(), CONTENTS
        for key in (key for key in KEYS if key.startswith(prefix)):
            name, slash, _ = key.removeprefix(prefix).partition("/")
            entries.add(
                f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
                if slash and "delimiter" in query
                else f"<Contents><Key>{key}</Key><Size>{len(CONTENTS)}</Size><ETag>1</ETag>"
                "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            )
        if query:
            listing = "".join(sorted(entries)).replace("\r", "&#13;")
            body = f"<ListBucketResult>{listing}</ListBucketResult>".encode()
        self.send_response(200 if query or self.path.removeprefix("/bucket/") in KEYS else 404)
        if "Range" in self.headers:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_header("Content-Range", f"bytes {first}-{last}/{len(body)}")
            body = body[first : last + 1]
        self.send_header("ETag", "1")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET


@pytest.fixture(scope="module")
def storage_options() -> Iterator[dict[str, Any]]:
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), BucketHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        with hashfold.LocalCluster(node_count=1, bucket_endpoints=[endpoint]):
            yield {"endpoint_url": endpoint, "key": "test", "secret": "test"}
        server.shutdown()


@pytest.mark.parametrize("pattern", ["**/*.nc", "raw/**/*.nc", "raw/*/a.nc"])
def test_key_that_does_not_match_is_ignored(storage_options: dict[str, Any], pattern: str) -> None:
    dataset = hashfold.open_dataset(f"s3://bucket/{pattern}", storage_options=storage_options)
    assert dataset.tas.values.tolist() == [1, 2, 3]


def test_key_that_matches_is_named(storage_options: dict[str, Any]) -> None:
    with pytest.raises(hashfold.InvalidInputError, match=r'invalid key "raw/1//b\.nc4"'):
        hashfold.open_dataset("s3://bucket/raw/**/*.nc*", storage_options=storage_options)
