"""Backups of tables as Parquet files. See docs/backup.md."""

from nyala.backup.archive import Archive
from nyala.backup.creating import create_backup
from nyala.backup.parts import Shard
from nyala.backup.planning import plan_backup
from nyala.backup.restoring import restore_backup, verify_backup

__all__ = ["Archive", "Shard", "create_backup", "plan_backup", "restore_backup", "verify_backup"]
