#include "exchange/owner/slice_channel.h"

#include <map>
#include <optional>

namespace prefixsort {
namespace {

// A small step is unpacked while its other replies are on their way. A large one stays packed, in a third of
// the memory, until it has them all and a core to merge them on.
constexpr uint64_t kUnpackedEarlyBytes = 4 << 20;

struct Conversation {
  explicit Conversation(Scratch& scratch) : reply(scratch) {}
  SpillBuffer reply;
  std::optional<SpillBuffer::Reader> asks;  // while some are unsent
  bool whole = false;
};

// Sends the next packet of asks, if there is one, or else asks for this step.
pb::SliceRequest next_request(Conversation& conversation, pb::SliceRequest::Step step) {
  pb::SliceRequest request;
  std::optional<SpillBuffer::Reader>& asks = conversation.asks;
  if (asks && asks->more()) request.set_asks(std::string(asks->fields().sized()));
  request.set_step(!asks ? step : asks->more() ? pb::SliceRequest::ASKS : pb::SliceRequest::MORE);
  if (request.step() == pb::SliceRequest::MORE) asks.reset();
  return request;
}

}  // namespace

void run_step(SliceChannel& channel, Scratch& scratch, const SliceStep& step) {
  const bool copies = step.step == pb::SliceRequest::TAILS || step.step == pb::SliceRequest::WHOLE;
  const Counter counter = copies ? Counter::kReplication : Counter::kSort;
  std::map<size_t, Conversation> open;
  for (const size_t position : step.positions) {
    Conversation& conversation = open.try_emplace(position, scratch).first->second;
    if (step.asks) conversation.asks.emplace(step.asks(position));
    channel.start(position, next_request(conversation, step.step), counter);
  }
  const auto take = [&](size_t position) {
    const auto ended = open.extract(position);
    Conversation& conversation = ended.mapped();
    if (conversation.whole ? !step.take_whole : !step.take)
      fail(Fault::kCorrupt, "an origin's reply is not of the form that was asked for");
    conversation.whole ? step.take_whole(position, conversation.reply)
                       : step.take(position, conversation.reply);
  };
  uint64_t received_bytes = 0;
  for (size_t left = open.size(); left > 0;) {
    const auto [position, reply, voids_earlier] = channel.next();
    invariant(!voids_earlier, "only HEADS is answered anew");
    Conversation& conversation = open.at(position);
    if (!reply.packet().empty()) conversation.reply.add_text(reply.packet());
    conversation.reply.seal();
    conversation.whole = reply.whole();
    received_bytes += reply.packet().size();
    if (conversation.asks) {
      channel.start(position, next_request(conversation, step.step), counter);
    } else if (!reply.more() && --left > 0 && received_bytes <= kUnpackedEarlyBytes) {
      take(position);
    }
  }
  channel.begin_merging();
  while (!open.empty()) take(open.begin()->first);
}

}  // namespace prefixsort
