#pragma once

#include "client/reading/open_table.h"
#include "http/routes.h"

namespace prefixsort {

// What must be known to keep keys from being sent once they are taken down.
struct BodyKeys {
  TakedownWatches watches;
  std::optional<size_t> column{};  // if the body is sorted lines that end in whole keys
};

// The response to a read of a table, whose size is not known in advance.
class ReadResponse {
 public:
  virtual ~ReadResponse() = default;

  // Call this first, with the version that has been opened. It applies the request's preconditions.
  virtual void start(const pb::TableSummary& version, ResponseHead head, BodyKeys keys) = 0;
  virtual void write(std::string_view bytes) = 0;
  // If the body has no `column`: names the stored key that the next bytes will be made from.
  virtual void note_key(std::string_view /*key*/) {}
  // Counts bytes that were read but may not be written.
  virtual void count_read(uint64_t bytes) = 0;
  // For the table that is read. Its takedown watch keeps this until the answer has been sent.
  virtual ReadWatcher watcher() = 0;
};

// A download is a look-up only if it is small and can start at once.
enum class ReadKind : uint8_t { kLookup, kDownload };

// Answers with what `read` writes. A look-up is finished before any of it is sent, so it never waits for a
// slow client, neither its own nor another's. One that turns out large or costly is begun again as a bulk
// read, which goes at its client's pace. `read` must let all exceptions through.
void serve_read(const ApiCall& call, ReadKind kind, const std::function<void(ReadResponse&)>& read);

// Answers with a list that grows with the cluster or its history. Few are made at once, and a long one waits
// for its client on the disk.
void serve_listing(const ApiCall& call, const ResponseHead& head, const std::function<std::string()>& make);
void serve_listing(const ApiCall& call, const std::function<Json()>& make);

}  // namespace prefixsort
