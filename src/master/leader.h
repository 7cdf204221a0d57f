// The components that run only while this master leads.
#pragma once

#include "master/admin_service.h"
#include "master/catalog/catalog_writer.h"
#include "master/ddl/ddl_service.h"
#include "master/ddl/drop_confirmer.h"
#include "master/ddl/garbage_collector.h"
#include "master/ddl/operation_driver.h"
#include "master/master_membership.h"
#include "master/placement/replica_manager.h"
#include "master/recovery/rollback_detector.h"
#include "master/recovery/tablet_recovery.h"
#include "master/upgrade_service.h"

namespace nyala::master {

// Created once the master has applied an entry of its own term, and destroyed when it stops
// leading. It starts from the catalog and the view, and has nothing to recover.
struct Leader {
  Leader(MasterContext& context, Term leader_term)
      : term(leader_term),
        rollback_detector(context),
        catalog_writer(context),
        ddl_service(context, decision_index),
        operation_driver(context),
        drop_confirmer(context),
        replica_manager(context),
        garbage_collector(context),
        master_membership(context),
        upgrade_service(context),
        tablet_recovery(context, replica_manager.repair_planner()),
        admin_service(context, operation_driver, ddl_service.range_roller(), catalog_writer,
                      replica_manager, decision_index) {}

  // Each component does a bounded amount of work, and requests another step if it has more.
  void RunStep(const ClusterChanges& changes) {
    catalog_writer.NoteChanges(changes);
    replica_manager.NoteChanges(changes);
    garbage_collector.NoteChanges(changes);

    if (!rollback_detector.CheckCatalog()) return;
    catalog_writer.RunStep();
    ddl_service.RunStep();
    operation_driver.RunStep();
    drop_confirmer.RunStep();
    replica_manager.RunStep();
    garbage_collector.RunStep();
    master_membership.RunStep();
    upgrade_service.RunStep();
    admin_service.DrainDegradedServer();
  }

  Term term;
  // Of the last DDL decision or change of a server's mode. The next one is validated only once that
  // is applied.
  LogIndex decision_index = 0;
  RollbackDetector rollback_detector;
  CatalogWriter catalog_writer;
  DdlService ddl_service;
  OperationDriver operation_driver;
  DropConfirmer drop_confirmer;
  ReplicaManager replica_manager;
  GarbageCollector garbage_collector;
  MasterMembership master_membership;
  UpgradeService upgrade_service;
  TabletRecovery tablet_recovery;
  AdminService admin_service;
};

}  // namespace nyala::master
