// The leader's commands about stored files: copying, rebuilding, checking and deleting them.

#include "node/copies/repairing.h"
#include "node/node.h"
#include "node/owner/restoring.h"
#include "node/uploads/file_service.h"
#include "protocol/segment_names.h"

namespace prefixsort {

bool Node::route_file_command(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const Charge charge = call->charge;
  switch (request->body_case()) {
    case pb::Request::kProtect:
      answer_on(
          copies_, call,
          [=, this, task = context_.tasks.add(charge.job, request->protect().attempt())] {
            return protect_range(context_, charge, request->protect(), *task);
          },
          true, request->protect().target());
      return true;
    case pb::Request::kCopyFile:
      answer_on(
          request->copy_file().is_repair() ? repairs_ : copies_, call,
          [=, this, task = context_.tasks.add(charge.job, request->copy_file().name().id())] {
            return copy_stored_file(context_, charge, request->copy_file(), *task);
          },
          false, request->copy_file().target());
      return true;
    case pb::Request::kRebuild:
      answer_on(
          ranges_, call,
          [=, this, task = context_.tasks.add(charge.job, request->rebuild().attempt())] {
            return rebuild_segment(context_, charge, request->rebuild(), *task);
          },
          true);
      return true;
    case pb::Request::kRestoreRange:
      answer_on(restoring_, call, [=, this, task = context_.tasks.add(charge.job)] {
        return restore_range(context_, charge.job, parse<pb::RestoreRange>(request->restore_range()), *task);
      });
      return true;
    case pb::Request::kCheckFiles:
      answer_on(copies_, call, [=, this] { check_files(context_, request->check_files()); });
      return true;
    case pb::Request::kListDoubts:
      answer_on(copies_, call, [this] { return pack_names(context_.store.doubts()); });
      return true;
    case pb::Request::kClaimFile:
      answer_on(syncing_, call, [=, this] { claim_file(context_, request->claim_file()); });
      return true;
    case pb::Request::kDeleteFiles:
      answer_on(syncing_, call, [=, this] {
        catalog_.keep_if_given_up(request->delete_files().catalog_gaps());
        context_.store.remove(request->delete_files());
        return context_.store.inventory(request->delete_files().since());
      });
      return true;
    default:
      return false;
  }
}

}  // namespace prefixsort
