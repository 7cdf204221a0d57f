"""A query that cannot end a page in time does not take the workers from other scans."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from support.load import wait_until
from support.pages import read_metrics

SCHEMA = pa.schema([("key", pa.int64()), ("text", pa.string())])


def test_costly_like_leaves_the_workers_to_other_scans(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=1)
