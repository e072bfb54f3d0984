#include "exchange/slice_channel.h"

#include <map>
#include <optional>

namespace prefixsort {
namespace {

// Replies are unpacked as each origin finishes, so only this many are ever half received.
constexpr size_t kOriginsAtOnce = 32;

struct Conversation {
  explicit Conversation(Scratch& scratch) : reply(scratch) {}
  SpillBuffer reply;
  std::optional<SpillBuffer::Reader> asks;  // while some are unsent
};

pb::SliceRequest next_asks(Conversation& conversation, SpillBuffer::Reader& asks) {
  pb::SliceRequest request;
  if (asks.more()) request.set_asks(std::string(asks.fields().sized()));
  const bool more = asks.more();
  request.set_step(more ? pb::SliceRequest::ASKS : pb::SliceRequest::MORE);
  if (!more) conversation.asks.reset();
  return request;
}

}  // namespace

void run_step(SliceChannel& channel, Scratch& scratch, const SliceStep& step) {
  const bool copies = step.step == pb::SliceRequest::TAILS || step.step == pb::SliceRequest::WHOLE;
  const Counter counter = copies ? Counter::kReplication : Counter::kSort;
  std::map<size_t, Conversation> open;
  auto waiting = step.positions.begin();
  const auto open_more = [&] {
    for (; waiting != step.positions.end() && open.size() < kOriginsAtOnce; ++waiting) {
      Conversation& conversation = open.try_emplace(*waiting, scratch).first->second;
      pb::SliceRequest request;
      request.set_step(step.step);
      if (step.asks) request = next_asks(conversation, conversation.asks.emplace(step.asks(*waiting)));
      channel.start(*waiting, std::move(request), counter);
    }
  };
  for (open_more(); !open.empty();) {
    const auto [position, reply] = channel.next();
    Conversation& conversation = open.at(position);
    if (!reply.packet().empty()) conversation.reply.add_text(reply.packet());
    if (conversation.asks) {
      channel.start(position, next_asks(conversation, *conversation.asks), counter);
    } else if (reply.more()) {
      channel.start(position, {}, counter);
    } else {
      SpillBuffer packets = std::move(conversation.reply);
      open.erase(position);
      open_more();  // first, so that the link works while we unpack
      packets.seal();
      if (reply.whole() && !step.take_whole) fail(Fault::kCorrupt, "an origin sent whole keys out of turn");
      (reply.whole() ? step.take_whole : step.take)(position, packets);
    }
  }
}

}  // namespace prefixsort
