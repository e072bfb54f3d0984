#include "http/read_response.h"

#include <thread>

#include "base/ascii.h"
#include "base/clock.h"
#include "base/usage.h"
#include "http/answer_spool.h"
#include "http/http_error.h"
#include "http/preconditions.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr size_t kPieceBytes = 64 << 10;
constexpr uint64_t kMostLookupBytes = 4 << 20;
constexpr uint64_t kMostLookupCpuMs = 500;
constexpr int64_t kLookEveryMs = 100;
// A client that has only stopped sending still gets an answer that keeps coming.
constexpr int64_t kQuietMs = 2'000;
constexpr int64_t kRetryMs = 250;
constexpr int64_t kMostWaitMs = 15'000;
constexpr int64_t kShortStayMs = 2'000;

// These end a read early.
struct TooLarge : std::exception {};
struct NoSpool : std::exception {};
struct Overtaken : std::exception {};  // by a takedown, before anything was sent
struct NoBodyWanted : std::exception {};
struct MustWait : std::exception {
  explicit MustWait(ReadStep awaited) : step(awaited) {}
  ReadStep step;
};

// Tells whether two bodies are the same, however they were cut into pieces.
class BodyHash final : public ReadResponse {
 public:
  void start(const pb::TableSummary& /*version*/, ResponseHead /*head*/, BodyKeys /*keys*/) override {}
  void write(std::string_view bytes) override {
    constexpr uint64_t kFnvPrime = 0x100000001b3;
    for (const char byte : bytes) hash_ = (hash_ ^ static_cast<uint8_t>(byte)) * kFnvPrime;
  }
  void count_read(uint64_t bytes) override {
    read_bytes_ += bytes;
    if (read_bytes_ > 2 * kMostLookupBytes) fail(Fault::kFailed, "the answer has grown; read it again");
  }
  ReadWatcher watcher() override {
    return [](ReadStep step) {
      if (step != ReadStep::kGoOn) fail(Fault::kUnreachable, "some of the keys cannot be read just now");
    };
  }
  uint64_t hash() const { return hash_; }

 private:
  uint64_t hash_ = 1;
  uint64_t read_bytes_ = 0;
};

// Gathers the body into pieces.
class PieceWriter : public ReadResponse {
 public:
  explicit PieceWriter(HttpConnection& connection) : connection_(connection) {}

  void start(const pb::TableSummary& version, ResponseHead head, BodyKeys keys) final {
    head_ = std::move(head);
    keys_ = std::move(keys);
    guard_ = TakedownGuard(keys_.watches, keys_.column.value_or(0));
    head_.fields["Prefixsort-Job"] = job_name(version.job());
    head_.fields["ETag"] = entity_tag(version);
    if (!is_not_modified(connection_.request(), version)) return;
    head_.status = 304;
    throw NoBodyWanted();
  }

  void write(std::string_view bytes) final {
    if (rest_.size() + bytes.size() > kPieceBytes && !rest_.empty()) {
      pass_on(rest_);
      rest_.clear();
    }
    // An answer that fits in one piece must get a length, for HTTP/1.0.
    if (bytes.size() <= (is_long_ ? kPieceBytes / 2 : kPieceBytes) || !rest_.empty()) {
      rest_ += bytes;
    } else {
      pass_on(bytes);
    }
  }

  ReadWatcher watcher() final { return std::bind_front(&PieceWriter::watch, this); }

 protected:
  virtual void watch(ReadStep step) = 0;
  virtual void take(std::string_view piece) = 0;
  virtual void check_unkeyed() = 0;
  HttpConnection& connection() const { return connection_; }
  [[noreturn]] void fail_for_takedown() const {
    fail(Fault::kFailed, "the takedowns of {} changed during this read; read it again",
         keys_.watches.front()->name());
  }
  TakedownGuard& guard() { return guard_; }
  std::string_view rest() const { return rest_; }

  // True every so often. A lost client is otherwise noticed only by writing, which a scan may not do for
  // hours.
  bool look_up_from_work() {
    const int64_t now_ms = steady_ms();
    if (std::this_thread::get_id() != thread_ || now_ms < next_look_ms_) return false;
    next_look_ms_ = now_ms + kLookEveryMs;
    if (now_ms - sent_ms_ > kQuietMs && connection_.has_client_left()) throw ClientGone("it has hung up");
    return true;
  }

  // The head waits for the first piece, so that a read that cannot start gets a status that says so.
  void send(std::string_view piece) {
    check(piece);
    if (!connection_.has_responded()) connection_.start_stream(head_);
    connection_.write_chunk(piece);
    sent_ms_ = steady_ms();
  }

  void send_rest() {
    if (is_long_ && is_head()) send({});
    check(rest_);
    if (!connection_.has_responded()) return connection_.respond(head_, rest_);
    connection_.write_chunk(rest_);
    connection_.end_stream();
  }

 private:
  bool is_head() const { return connection_.request().method == "HEAD"; }

  // Throws rather than let a key leave that was taken down meanwhile.
  void check(std::string_view piece) { keys_.column ? guard_.pass_lines(piece) : check_unkeyed(); }

  void pass_on(std::string_view piece) {
    is_long_ = true;
    if (is_head()) throw NoBodyWanted();
    take(piece);
  }

  HttpConnection& connection_;
  bool is_long_ = false;
  const std::thread::id thread_ = std::this_thread::get_id();
  int64_t next_look_ms_ = steady_ms() + kLookEveryMs;
  int64_t sent_ms_ = steady_ms();
  ResponseHead head_;
  BodyKeys keys_;
  TakedownGuard guard_;
  std::string rest_;
};

class BulkResponse final : public PieceWriter {
 public:
  explicit BulkResponse(const ApiCall& call) : PieceWriter(call.connection), gateway_(call.gateway) {}

  void count_read(uint64_t /*bytes*/) override { look_up_from_work(); }

  void note_key(std::string_view key) override {
    constexpr size_t kMostBytes = 1 << 20;
    unsent_.is_whole &= unsent_.lines.size() + key.size() < kMostBytes;
    if (unsent_.is_whole) unsent_.lines.append(key) += '\n';
  }

  void run(const std::function<void(ReadResponse&)>& read, Gateway::Slot given_turn = nullptr) {
    try {
      const Gateway::Slot turn = given_turn ? std::move(given_turn) : gateway_.take_turn();
      read(*this);
    } catch (const NoBodyWanted&) {
      // The head is all that there is to send.
    }
    send_rest();
  }

 private:
  void watch(ReadStep /*step*/) override { look_up_from_work(); }
  void take(std::string_view piece) override { send(piece); }

  // The scan has guarded each line, but a match may have waited for any time since, for the piece to fill up.
  void check_unkeyed() override {
    const bool has_news = guard().look();
    for (const Keys* keys : {&earlier_, &unsent_}) {
      if (has_news && !keys->is_whole) fail_for_takedown();
      for (const std::string_view key : split(has_news ? keys->lines : std::string_view(), '\n'))
        guard().pass(key);
    }
    earlier_ = std::exchange(unsent_, {});
  }

  struct Keys {
    std::string lines;
    bool is_whole = true;
  };
  Gateway& gateway_;
  Keys unsent_;
  Keys earlier_;  // of the piece before. What a packer or an XML result held back then leaves now
};

// All but its last piece waits on the disk, so that a connection holds little memory.
class LookupResponse final : public PieceWriter {
 public:
  LookupResponse(const ApiCall& call, const std::function<void(ReadResponse&)>& read)
      : PieceWriter(call.connection), gateway_(call.gateway), read_(read) {}

  void count_read(uint64_t bytes) override {
    read_bytes_ += bytes;
    if (read_bytes_ > kMostLookupBytes) throw TooLarge();
    watch(ReadStep::kGoOn);
  }

  // False if it is too large. Nothing has been sent then.
  bool run(ReadKind kind) {
    const auto started = std::chrono::steady_clock::now();
    try {
      const Gateway::Slot turn = gateway_.take_lookup_turn();
      const ViewCache::Consent cached;
      read_(*this);
    } catch (const Outlived&) {
      return false;
    } catch (const TooLarge&) {
      return false;
    } catch (const NoBodyWanted&) {
      // The head is all that there is to send.
    } catch (const Error& error) {
      if (status_of(error) >= 500) ++gateway_.lookups().errors;
      throw;
    }
    gateway_.lookups().add((std::chrono::steady_clock::now() - started) / std::chrono::microseconds(1));

    is_made_ = true;
    if (guard().look()) throw Overtaken();
    Gateway::Slot stay;
    if (spool_.bytes() > 0) {
      stay = kind == ReadKind::kDownload ? gateway_.take_transfer_place() : take_stay();
      spool_.read([this](std::string_view piece) { send(piece); });
    }
    send_rest();
    return true;
  }

 private:
  // For an answer that no longer has the keys as they are stored, so it is made again and must be the same.
  void check_unkeyed() override {
    if (!guard().look()) return;
    BodyHash made;
    spool_.read([&](std::string_view piece) { made.write(piece); });
    made.write(rest());
    BodyHash due;
    const Gateway::Slot turn = gateway_.take_lookup_turn();
    read_(due);
    if (due.hash() != made.hash()) fail_for_takedown();
  }

  // Slow clients may have all the long ones, which a quick client does not need.
  Gateway::Slot take_stay() {
    try {
      return gateway_.take_long_stay();
    } catch (const HttpError&) {
      Gateway::Slot stay = gateway_.take_short_stay();
      connection().respond_within(kShortStayMs);
      return stay;
    }
  }

  void watch(ReadStep step) override {
    if (step != ReadStep::kGoOn) throw MustWait(step);
    if (!look_up_from_work() || is_made_) return;
    // Most end before the first look, and never read this clock, which is a system call.
    if (!cpu_ms_) cpu_ms_ = thread_cpu_ms();
    if (thread_cpu_ms() - *cpu_ms_ > kMostLookupCpuMs - kLookEveryMs) throw TooLarge();
  }

  void take(std::string_view piece) override {
    if (spool_.bytes() + piece.size() > kMostLookupBytes) throw TooLarge();
    if (!spool_.append(std::make_shared<std::string>(piece))) throw NoSpool();
  }

  Gateway& gateway_;
  const std::function<void(ReadResponse&)>& read_;
  bool is_made_ = false;
  std::optional<uint64_t> cpu_ms_;
  AnswerSpool spool_{gateway_.scratch()};
  uint64_t read_bytes_ = 0;
};

// False if it must be a bulk read, for which it may have taken a `turn`. It holds none while it waits for a
// range or the disk, but tries again and again.
bool serve_lookup(const ApiCall& call, ReadKind kind, const std::function<void(ReadResponse&)>& read,
                  Gateway::Slot& turn) {
  Gateway::Slot stay;
  for (const int64_t end_ms = steady_ms() + kMostWaitMs;;) {
    try {
      return LookupResponse(call, read).run(kind);
    } catch (const Overtaken&) {
      if (steady_ms() > end_ms) return false;
      continue;
    } catch (const NoSpool&) {
      // A bulk read needs no disk, but slow transfers may keep their turns for longer than this disk stalls.
      turn = call.gateway.try_turn();
      if (turn || kind == ReadKind::kDownload || steady_ms() > end_ms) return false;
      if (!stay) stay = call.gateway.take_transfer_place();
    } catch (const MustWait& wait) {
      if (kind == ReadKind::kDownload) return false;
      if (steady_ms() > end_ms && wait.step == ReadStep::kAwaitRebuild) return false;
      if (steady_ms() > end_ms) {
        ++call.gateway.lookups().errors;
        fail(Fault::kUnreachable,
             "cannot read these keys of table {}: too many of their copies are away or damaged; bring back "
             "the "
             "nodes that `prefixsort cluster status` shows as down",
             call.names[0]);
      }
    }
    if (!stay) stay = call.gateway.take_waiting_place();
    std::this_thread::sleep_for(std::chrono::milliseconds(kRetryMs));
  }
}

}  // namespace

void serve_read(const ApiCall& call, ReadKind kind, const std::function<void(ReadResponse&)>& read) {
  Gateway::Slot turn;
  if (serve_lookup(call, kind, read, turn)) return;
  try {
    BulkResponse(call).run(read, std::move(turn));
  } catch (const Outlived&) {
    // This node has been out of the leader's reach for longer than a pin lasts.
    if (call.connection.has_responded()) throw;
    BulkResponse(call).run(read);
  }
}

void serve_listing(const ApiCall& call, const ResponseHead& head, const std::function<std::string()>& make) {
  Gateway::Slot turn = call.gateway.take_listing_turn();
  auto text = std::make_shared<const std::string>(make());
  if (text->size() <= kPieceBytes) {
    turn.reset();
    return call.connection.respond(head, *text);
  }
  AnswerSpool spool(call.gateway.scratch());
  if (!spool.append(text))
    return call.connection.respond(head, *text);  // bad disks are when lists are needed
  text.reset();
  turn.reset();
  call.connection.respond(head, spool);
}

void serve_listing(const ApiCall& call, const std::function<Json()>& make) {
  serve_listing(call, {}, [&] { return to_text(make(), -1); });
}

}  // namespace prefixsort
