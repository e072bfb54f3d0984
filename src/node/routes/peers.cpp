// What other nodes ask of a node.

#include "catalog/clock_witness.h"
#include "node/listing/job_lists.h"
#include "node/node.h"
#include "node/origin/removal_lists.h"
#include "node/origin/sample_tree.h"
#include "node/owner/small_deltas.h"
#include "node/uploads/file_service.h"

namespace prefixsort {

void Node::note_backlog(const Call& call, const pb::Request& request, bool may_refuse) {
  const int64_t patience_ms = request.patience_ms() != 0 ? request.patience_ms() : kCopyStallMs;
  if (may_refuse) backlog_.check(patience_ms);
  backlog_.add(call, patience_ms);
}

void Node::serve_slices(const Call& call, const std::shared_ptr<const pb::Request>& request,
                        int64_t arrived_ms) {
  serving_.post([=, this] {
    if (slices_.defer(request->slices(), call->charge.job,
                      [=, this] { serve_slices(call, request, arrived_ms); }))
      return;
    answer(call, [&] {
      pb::SliceReplies reply = slices_.answer(request->slices(), call->charge, call->from);
      reply.set_held_ms(static_cast<uint32_t>(std::min<int64_t>(steady_ms() - arrived_ms, 10'000)));
      return reply;
    });
  });
}

bool Node::route_peer_request(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const uint64_t job = call->charge.job;
  switch (request->body_case()) {
    case pb::Request::kSlices:
      serve_slices(call, request, steady_ms());
      return true;
    case pb::Request::kWriteFile:
      note_backlog(call, *request, !gives_up(request->write_file()));
      uploads_.note_page(request->write_file().upload(), *call);
      answer_on(files_, call, [=, this] { return write_upload(context_, request->write_file()); });
      return true;
    case pb::Request::kSealFile:
      note_backlog(call, *request, false);  // its bytes are here, so a disk that is only slow will store them
      uploads_.forget(request->seal_file().upload());
      answer_on(syncing_, call, [=, this] { return seal_upload(context_, request->seal_file()); });
      return true;
    case pb::Request::kStoreDeltas:
      note_backlog(call, *request, true);
      answer_on(syncing_, call, [=, this] { return receive_deltas(context_, job, request->store_deltas()); });
      return true;
    case pb::Request::kFindLayer:
      answer_on(syncing_, call, [=, this, charge = call->charge] {
        vouch_for_layer(context_, charge, request->find_layer());
      });
      return true;
    case pb::Request::kReadFile:
      answer_on(files_, call, [=, this] { return read_chunk(context_, request->read_file()); });
      return true;
    case pb::Request::kReadList:
      answer_on(files_, call, [=, this] {
        return JobLists(context_, job, request->read_list().local()).serve(request->read_list());
      });
      return true;
    case pb::Request::kGetPlan:
      answer_on(planning_, call,
                [=, this] { return context_.plan(job, request->get_plan().epoch())->stored; });
      return true;
    case pb::Request::kTakeSample:
      answer_on(sampling_, call, [=, this] { return take_sample(context_, job, request->take_sample()); });
      return true;
    case pb::Request::kExchangeConfig: {
      const auto exchange = [=, this] {
        return config_sync_.exchange(request->exchange_config(), call->from.node);
      };
      ConfigSync::needs_disk(request->exchange_config()) ? answer_on(configuring_, call, exchange)
                                                         : answer(call, exchange);
      return true;
    }
    case pb::Request::kReadClock:
      call->answer(read_clock(context_.self.incarnation));
      return true;
    case pb::Request::kHandOver:
      answer(call, [&] { membership_.note_hand_over(call->from.node, request->hand_over()); });
      return true;
    case pb::Request::kCatalog: {
      const auto serve = [=, this] { return catalog_.serve_peer(request->catalog()); };
      Catalog::is_poll(request->catalog()) ? answer(call, serve) : answer_on(records_, call, serve);
      return true;
    }
    default:
      return false;
  }
}

}  // namespace prefixsort
