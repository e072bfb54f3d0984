#include "client/show_loader.h"

#include "base/haste.h"
#include "base/pause.h"
#include "protocol/calls.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

void call_keepers(Network& network, const std::vector<NodeId>& keepers, const pb::Request& request) {
  // One of the two may be the leader. More would let a paused keeper delay every upload.
  constexpr int kAnswersAwaited = 2;
  constexpr int64_t kMostWaitMs = 500;
  Calls calls(network, [] {});
  for (const NodeId keeper : keepers)
    calls.start(keeper, keeper, request, {.timeout_ms = kPinRenewalMs, .lane = Lane::kControl});
  for (int answers = 0; answers < kAnswersAwaited && calls.in_flight() > 0;) {
    const std::optional<Calls::Finished> finished = calls.next_within(kMostWaitMs);
    if (!finished) return;
    if (!finished->reply.error) ++answers;
  }
}

}  // namespace

std::jthread show_loader(ClusterClient& client, uint64_t job, uint64_t patience_ms) {
  pb::Request request;
  request.mutable_show_loader()->set_job(job);
  request.mutable_show_loader()->set_patience_ms(patience_ms);
  const auto show = [&client, keepers = client.cluster().keepers, request] {
    call_keepers(client.network(), keepers, request);
  };
  show();
  return std::jthread([show](const std::stop_token& stop) {
    while (pause_unless_stopped(stop, hastened(kPinRenewalMs))) show();
  });
}

}  // namespace prefixsort
