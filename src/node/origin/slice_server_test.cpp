// An owner pays for a call beforehand, and may have to make it again. Both rest on what the origin does here.
#include "node/origin/slice_server.h"

#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

constexpr uint64_t kJob = 7;
constexpr Peer kOwner{1, 1};

class SliceServerTest : public testing::Test {
 protected:
  SliceServerTest() {
    add_source(kShortSource, 50);
    add_source(kLongSource, 3000);
  }

  ClusterFile cluster() const {
    ClusterFile file{.nodes = {{.name = "n0", .address = "127.0.0.1:0", .dir = folder_.path() / "n0"}},
                     .secrets = folder_.path()};
    write_file(file.token_file(), std::string(64, 'a'));
    permissions(file.token_file(), std::filesystem::perms::owner_read);
    return file;
  }

  void add_source(uint64_t source, size_t count) {
    std::mt19937_64 random(source);
    KeyCounts& keys = keys_[source];
    while (keys.size() < count) ++keys[random_text(random, 100)];
    const Path run = node_.store.draft_path();
    KeyFileWriter writer(File::create(run), {});
    for (const Entry& entry : entries_of(keys)) writer.add(entry);
    writer.finish();
    node_.store.add_source(file_name(kJob, pb::KIND_SOURCE, source), {}, {run});
  }

  static pb::SliceRequest request_for(uint64_t source, uint64_t session, uint32_t turn) {
    pb::SliceRequest request;
    if (turn == 0) request.set_step(pb::SliceRequest::WHOLE);
    request.set_source(source);
    request.set_session(session);
    request.set_turn(turn);
    return request;
  }
  void set_busy(bool busy) {
    server_.choose_codec = [busy](const Packing&) { return busy ? Codec::kBalanced : Codec::kSmall; };
  }
  pb::SliceReply ask(const pb::SliceRequest& request) {
    if (codec_alternates_) set_busy(++calls_ % 2 == 0);
    return server_.answer(request, kJob, kOwner);
  }

  KeyCounts keys_of(const std::vector<std::string>& packets) {
    Scratch scratch(node_.buffers);
    SpillBuffer buffer(scratch);
    for (const std::string& packet : packets) buffer.add_text(packet);
    buffer.seal();
    KeyCounts keys;
    std::string key;
    for (PacketReader records(buffer, nullptr); records.next();) {
      key.resize(records.number());
      const uint64_t count = records.flag() ? records.number() : 1;
      keys[key += records.text()] += count;
    }
    return keys;
  }

  // The slice's packets. Each call is made `tries` times, and only its last reply arrives.
  std::vector<std::string> pull(uint64_t source, uint32_t most_bytes, unsigned tries) {
    std::vector<std::string> packets;
    ++session_;
    for (bool more = true; more;) {
      pb::SliceRequest request = request_for(source, session_, static_cast<uint32_t>(packets.size()));
      request.set_most_bytes(most_bytes);
      std::string& packet = packets.emplace_back();
      pb::SliceReply reply;
      do {
        request.set_from_byte(static_cast<uint32_t>(packet.size()));
        for (unsigned left = tries; left > 0; --left) reply = ask(request);
        EXPECT_LE(reply.packet().size(), most_bytes == 0 ? SIZE_MAX : most_bytes);
        packet += reply.packet();
      } while (reply.bytes_left() > 0);
      more = reply.more();
    }
    return packets;
  }

  static constexpr uint64_t kShortSource = 1;  // fits one packet
  static constexpr uint64_t kLongSource = 2;
  TestFolder folder_;
  NodeContext node_{cluster(), 0};
  SliceServer server_{node_};
  std::map<uint64_t, KeyCounts> keys_;  // by source
  uint64_t session_ = 0;
  bool codec_alternates_ = false;  // with every call
  unsigned calls_ = 0;
};

TEST_F(SliceServerTest, CappedAndRepeatedCallsGiveTheSamePackets) {
  for (const uint64_t source : {kShortSource, kLongSource}) {
    const std::vector<std::string> packets = pull(source, 0, 1);
    EXPECT_EQ(packets.size() > 2, source == kLongSource);
    EXPECT_GT(packets.front().size(), 4000U);
    for (const uint32_t most_bytes : {0, 512, 2048, 50'000}) {
      for (const unsigned tries : {1, 3}) EXPECT_TRUE(pull(source, most_bytes, tries) == packets);
    }
  }
}

TEST_F(SliceServerTest, ACodecThatChangesBetweenTriesAndPiecesSpoilsNoSlice) {
  for (const uint64_t source : {kShortSource, kLongSource}) {
    codec_alternates_ = false;
    std::set<std::vector<std::string>> forms;
    for (const bool busy : {false, true}) {
      set_busy(busy);
      EXPECT_TRUE(keys_of(*forms.insert(pull(source, 0, 1)).first) == keys_.at(source));
    }
    if (source == kLongSource) EXPECT_EQ(forms.size(), 2U);
    codec_alternates_ = true;
    for (const uint32_t most_bytes : {0, 512, 2048, 50'000}) {
      for (const unsigned tries : {1, 2, 3}) EXPECT_TRUE(forms.contains(pull(source, most_bytes, tries)));
    }
  }
}

TEST_F(SliceServerTest, ACallThatWasOvertakenLeavesTheSessionAsItIs) {
  const std::vector<std::string> packets = pull(kLongSource, 0, 1);
  ++session_;
  for (const uint32_t turn : {0, 1}) ask(request_for(kLongSource, session_, turn));
  EXPECT_THROW(ask(request_for(kLongSource, session_, 0)), Error);
  EXPECT_TRUE(ask(request_for(kLongSource, session_, 2)).packet() == packets.at(2));
}

TEST_F(SliceServerTest, ATurnThatFailedIsNotTakenAgain) {
  ask(request_for(kLongSource, 1, 0));
  pb::SliceRequest wrong = request_for(kLongSource, 1, 1);
  wrong.set_step(pb::SliceRequest::TAILS);
  EXPECT_THROW(ask(wrong), Error);
  for (const uint32_t turn : {0, 1, 2}) EXPECT_THROW(ask(request_for(kLongSource, 1, turn)), Error);
}

TEST_F(SliceServerTest, AnOpeningThatComesTwiceAtOnceMakesOneSession) {
  for (uint64_t session = 1; session <= 20; ++session) {
    const auto open = [&] { return server_.answer(request_for(kLongSource, session, 0), kJob, kOwner); };
    std::future<pb::SliceReply> other = std::async(std::launch::async, open);
    const bool again = open().again();
    EXPECT_NE(again, other.get().again());
  }
}

TEST_F(SliceServerTest, ASliceIsNeverResumedPastAGap) {
  ask(request_for(kLongSource, 1, 0));
  EXPECT_THROW(ask(request_for(kLongSource, 1, 2)), Error);
  ask(request_for(kLongSource, 2, 0));
  server_.close_job(kJob);
  EXPECT_THROW(ask(request_for(kLongSource, 2, 1)), Error);
}

}  // namespace
}  // namespace prefixsort
