#include "http/read_response.h"

#include "http/preconditions.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr size_t kPieceBytes = 64 << 10;
constexpr uint64_t kMostLookupBytes = 4 << 20;

// These end a read early.
struct TooLarge : std::exception {};
struct NoBodyWanted : std::exception {};

// Gathers the body into pieces.
class PieceWriter : public ReadResponse {
 public:
  explicit PieceWriter(HttpConnection& connection) : connection_(connection) {}

  void start(const pb::TableSummary& version, ResponseHead head) final {
    head_ = std::move(head);
    head_.fields["Prefixsort-Job"] = job_name(version.job());
    head_.fields["ETag"] = entity_tag(version);
    if (!is_not_modified(connection_.request(), version)) return;
    head_.status = 304;
    throw NoBodyWanted();
  }

  void write(std::string_view bytes) final {
    if (rest_.size() + bytes.size() > kPieceBytes && !rest_.empty()) {
      take(rest_);
      rest_.clear();
    }
    if (bytes.size() < kPieceBytes / 2 || !rest_.empty()) {
      rest_ += bytes;
    } else {
      take(bytes);
    }
  }

 protected:
  virtual void take(std::string_view piece) = 0;

  // The head waits for the first piece, so that a read that cannot start gets a status that says so.
  void send(std::string_view piece) {
    if (!connection_.has_responded()) connection_.start_stream(head_);
    connection_.write_chunk(piece);
  }

  void send_rest() {
    if (!connection_.has_responded()) return connection_.respond(head_, rest_);
    connection_.write_chunk(rest_);
    connection_.end_stream();
  }

 private:
  HttpConnection& connection_;
  ResponseHead head_;
  std::string rest_;
};

class BulkResponse final : public PieceWriter {
 public:
  explicit BulkResponse(const ApiCall& call) : PieceWriter(call.connection), call_(call) {}

  void count_read(uint64_t /*bytes*/) override {}

  void run(const std::function<void(ReadResponse&)>& read) {
    try {
      // A HEAD ends at the first piece, so it is no more work than a look-up.
      const Gateway::Slot turn = is_head() ? call_.gateway.take_lookup_turn() : call_.gateway.take_turn();
      read(*this);
    } catch (const NoBodyWanted&) {
      if (is_long_) send({});
    }
    send_rest();
  }

 private:
  bool is_head() const { return call_.connection.request().method == "HEAD"; }

  void take(std::string_view piece) override {
    is_long_ = true;
    if (is_head()) throw NoBodyWanted();
    send(piece);
  }

  bool is_long_ = false;
  const ApiCall& call_;
};

// All but its last piece waits on the disk, so that a connection holds little memory.
class LookupResponse final : public PieceWriter {
 public:
  explicit LookupResponse(const ApiCall& call) : PieceWriter(call.connection), gateway_(call.gateway) {}

  void count_read(uint64_t bytes) override {
    read_bytes_ += bytes;
    if (read_bytes_ > kMostLookupBytes) throw TooLarge();
  }

  // False if it is too large. Nothing has been sent then.
  bool run(const std::function<void(ReadResponse&)>& read) {
    const auto started = std::chrono::steady_clock::now();
    try {
      const Gateway::Slot turn = gateway_.take_lookup_turn();
      read(*this);
    } catch (const TooLarge&) {
      return false;
    } catch (const NoBodyWanted&) {
      // The head is all that there is to send.
    } catch (const std::exception& error) {
      if (status_of(error) >= 500) ++gateway_.lookups().errors;
      throw;
    }
    gateway_.lookups().add((std::chrono::steady_clock::now() - started) / std::chrono::microseconds(1));

    const Gateway::Slot stay = spooled_bytes_ > 0 ? gateway_.take_long_stay() : nullptr;
    for (uint64_t at = 0; at < spooled_bytes_; at += kPieceBytes)
      send(spool_.read_at(at, std::min<uint64_t>(kPieceBytes, spooled_bytes_ - at)));
    send_rest();
    return true;
  }

 private:
  void take(std::string_view piece) override {
    if (spooled_bytes_ + piece.size() > kMostLookupBytes) throw TooLarge();
    try {
      if (!spool_.is_open()) spool_ = File::temporary(gateway_.scratch());
      spool_.write_at(spooled_bytes_, piece);
    } catch (const Error&) {
      throw TooLarge();  // for this disk, and a bulk read needs none
    }
    spooled_bytes_ += piece.size();
  }

  Gateway& gateway_;
  File spool_;
  uint64_t spooled_bytes_ = 0;
  uint64_t read_bytes_ = 0;
};

}  // namespace

void serve_read(const ApiCall& call, ReadKind kind, const std::function<void(ReadResponse&)>& read) {
  if (kind == ReadKind::kBulk || !LookupResponse(call).run(read)) BulkResponse(call).run(read);
}

}  // namespace prefixsort
