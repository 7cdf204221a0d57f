// The components that run only while this master leads.
#pragma once

#include "master/access/access_service.h"
#include "master/admin_service.h"
#include "master/catalog/catalog_writer.h"
#include "master/ddl/ddl_service.h"
#include "master/ddl/drop_confirmer.h"
#include "master/ddl/garbage_collector.h"
#include "master/ddl/operation_driver.h"
#include "master/master_membership.h"
#include "master/placement/replica_manager.h"
#include "master/purge/purge_service.h"
#include "master/recovery/id_skipper.h"
#include "master/recovery/rollback_detector.h"
#include "master/recovery/tablet_recovery.h"
#include "master/split/auto_splitter.h"
#include "master/split/parent_releaser.h"
#include "master/split/split_driver.h"
#include "master/split/split_service.h"
#include "master/upgrade_service.h"

namespace nyala::master {

// Created once the master has applied an entry of its own term, and destroyed when it stops
// leading. It starts from the catalog and the view, and has nothing to recover.
struct Leader {
  Leader(MasterContext& context, Term leader_term)
      : term(leader_term),
        rollback_detector(context),
        id_skipper(context),
        catalog_writer(context),
        policy_publisher(context),
        access_service(context, policy_publisher),
        ddl_service(context, decision_index, policy_publisher),
        operation_driver(context),
        drop_confirmer(context),
        split_service(context, decision_index),
        split_driver(context),
        parent_releaser(context),
        replica_manager(context),
        auto_splitter(context, split_service, replica_manager.repair_planner()),
        garbage_collector(context),
        purge_service(context),
        master_membership(context),
        upgrade_service(context),
        tablet_recovery(context, replica_manager.repair_planner()),
        admin_service(context, operation_driver, split_driver, ddl_service.range_roller(),
                      catalog_writer, replica_manager, decision_index) {}

  // Each component does a bounded amount of work, and requests another step if it has more.
  void RunStep(const ClusterChanges& changes) {
    catalog_writer.NoteChanges(changes);
    replica_manager.NoteChanges(changes);
    garbage_collector.NoteChanges(changes);

    if (!rollback_detector.CheckCatalog(changes)) return;
    catalog_writer.RunStep();
    policy_publisher.RunStep();
    access_service.RunStep();
    if (id_skipper.SkipIds()) {
      // DDL and splits take turns, so that neither starves.
      const bool do_splits_precede = decision_index != 0 && decision_index == ddl_decision_index;
      if (do_splits_precede) split_service.RunStep();
      const LogIndex previous_index = decision_index;
      ddl_service.RunStep();
      if (decision_index != previous_index) ddl_decision_index = decision_index;
      operation_driver.RunStep();
      drop_confirmer.RunStep();
      if (!do_splits_precede) split_service.RunStep();
    }
    split_driver.RunStep();
    parent_releaser.RunStep();
    replica_manager.RunStep(split_service.HasQueuedAutomaticKeys());
    auto_splitter.RunStep();
    garbage_collector.RunStep();
    purge_service.RunStep();
    master_membership.RunStep();
    upgrade_service.RunStep();
    admin_service.DrainDegradedServer();
  }

  Term term;
  // Of the last DDL decision or change of a server's mode. The next one is validated only once that
  // is applied.
  LogIndex decision_index = 0;
  LogIndex ddl_decision_index = 0;  // The last of those that `ddl_service` has made.
  RollbackDetector rollback_detector;
  IdSkipper id_skipper;
  CatalogWriter catalog_writer;
  PolicyPublisher policy_publisher;
  AccessService access_service;
  DdlService ddl_service;
  OperationDriver operation_driver;
  DropConfirmer drop_confirmer;
  SplitService split_service;
  SplitDriver split_driver;
  ParentReleaser parent_releaser;
  ReplicaManager replica_manager;
  AutoSplitter auto_splitter;
  GarbageCollector garbage_collector;
  PurgeService purge_service;
  MasterMembership master_membership;
  UpgradeService upgrade_service;
  TabletRecovery tablet_recovery;
  AdminService admin_service;
};

}  // namespace nyala::master
