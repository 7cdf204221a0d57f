"""Masters restart on their data directories at other addresses."""

import dataclasses

import nyala
from nyala.executables import find_executable


def test_masters_that_have_all_moved_find_each_other(start_cluster):
    cluster = start_cluster(tserver_count=0)
    masters = cluster.list_processes("master")
    for master in masters:
        cluster.kill(master.name)
    moved_masters = [
        dataclasses.replace(master, address=master.address.replace("127.0.0.1", "127.0.0.2"))
        for master in masters
    ]
    addresses = ",".join(master.address for master in moved_masters)
    assert addresses != cluster.masters
    for master in moved_masters:
        master.spawn(find_executable("nyalad"), addresses)
    with nyala.connect(addresses) as client:
        assert client.list_tables() == []
