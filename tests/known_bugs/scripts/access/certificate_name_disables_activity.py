"""One client's certificate name empties `nyala cluster activity` for everyone.

Trigger: a reader's name has an accent in T61String, as OpenSSL's string_mask=default writes it.
Expected: the command lists the scans of other clients.
Observed: it lists none.
With --control, the name is a UTF8String.
"""

import shutil
import subprocess
import threading
import time

import local_cluster
import tls_cluster
from local_cluster import IS_CONTROL

import nyala


def issue_reader_certificate(directory, authority_directory):
    directory.mkdir()
    shutil.copy(authority_directory / "ca.crt", directory)
    mask = "utf8only" if IS_CONTROL else "default"
    (directory / "request.cnf").write_text(
        f"[req]\ndistinguished_name=dn\nstring_mask={mask}\n[dn]\n"
    )
    for command in (
        "req -new -utf8 -newkey rsa:2048 -nodes -keyout tls.key -subj /OU=reader/CN=Jos\u00e9 "
        "-config request.cnf -out request.csr",
        f"x509 -req -in request.csr -CA ca.crt -CAkey {authority_directory}/ca.key -days 5 "
        "-out tls.crt",
    ):
        subprocess.run(
            ["openssl", *command.split()], cwd=directory, check=True, capture_output=True
        )


def repeat_scans(table):
    while True:
        table.scan().to_arrow()
        time.sleep(0.1)


def detect_violation(directory):
    cluster = tls_cluster.start_cluster(directory)
    table = local_cluster.create_table(nyala.connect(cluster.masters), bucket_count=6)
    local_cluster.insert_rows(table, 0, 100)
    issue_reader_certificate(directory / "reader", directory / "authority")
    reader = nyala.connect(cluster.masters, certs_dir=str(directory / "reader"))
    for each in (table, reader.open_table("rows")):
        each.scan().to_arrow()
        threading.Thread(target=repeat_scans, args=[each], daemon=True).start()
    time.sleep(3)
    output = tls_cluster.run_command("cluster", "activity")
    print(output[-300:])
    return '(admin "admin")' not in output


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
