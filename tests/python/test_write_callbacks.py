"""WriteFuture.add_done_callback."""

import queue

import pyarrow as pa

import nyala

SCHEMA = pa.schema([("id", pa.int64())])


def test_callback_of_finished_write_runs_at_once(client, table_name):
    with client.create_table(table_name, SCHEMA, ["id"]).writer() as writer:
        future = writer.insert([{"id": 1}])
    calls = []
    future.add_done_callback(calls.append)
    assert calls == [future]


def test_each_callback_runs_once_before_flush_returns(client, table_name):
    calls, futures = [], []
    with client.create_table(table_name, SCHEMA, ["id"], hash_buckets=3).writer() as writer:
        for key in range(500):
            futures.append(writer.insert([{"id": key}]))
            futures[-1].add_done_callback(calls.append)
    assert sorted(calls, key=id) == sorted(futures, key=id)


def test_callback_reports_error_instead_of_flush(client, table_name):
    errors = []
    with client.create_table(table_name, SCHEMA, ["id"]).writer() as writer:
        writer.delete([{"id": 1}]).add_done_callback(lambda each: errors.append(each.exception()))
    assert list(map(type, errors)) == [nyala.RowErrors]


def test_blocked_write_does_not_delay_other_callbacks(start_cluster, caplog):
    cluster = start_cluster(master_count=1, tserver_count=2)
    with cluster.connect() as client:
        table = client.create_table(
            "t", SCHEMA, ["id"], range_columns=["id"], range_splits=[10], replication_factor=1
        )
        table.insert([{"id": 0}, {"id": 10}])
        addresses = [tablet["voters"][0] for tablet in table.list_tablets()]
        assert len(set(addresses)) == 2
        for address in addresses:
            cluster.pause(address)
        calls = queue.SimpleQueue()
        with table.writer() as writer:
            blocked_future = writer.insert([{"id": 1}], timeout=300)
            blocked_future.add_done_callback(calls.put)
            future = writer.insert([{"id": 11}])
            future.add_done_callback(lambda _: 1 / 0)
            # This read would deadlock on the client's event loop.
            future.add_done_callback(lambda _: calls.put(table.get({"id": 11})))
            cluster.resume(addresses[1])
            try:
                assert calls.get(timeout=60) == {"id": 11}
                assert not blocked_future.done()
            finally:
                cluster.resume(addresses[0])
        assert calls.get_nowait() is blocked_future and calls.empty()
        assert "ZeroDivisionError" in caplog.text
