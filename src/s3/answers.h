#pragma once

#include <atomic>
#include <boost/property_tree/ptree.hpp>
#include <optional>
#include <random>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "s3/call.h"

// Which answers of an S3 server are refusals, and which are worth another try. For this folder only.
namespace prefixsort {

using Xml = boost::property_tree::ptree;

constexpr unsigned kPartialContent = 206;
constexpr unsigned kNotFound = 404;
constexpr unsigned kPreconditionFailed = 412;
constexpr unsigned kRangeNotSatisfiable = 416;
constexpr unsigned kNotImplemented = 501;

// A server that has never answered is more likely a wrong address than an outage.
constexpr int64_t kPatienceMs = 30'000;
constexpr int64_t kFirstPatienceMs = 3'000;
inline std::atomic<bool> ever_answered = false;

// Empty unless the text is XML.
Xml parse_xml(const std::string& text);
std::string text_of(const Xml& element, const char* path);
// Some servers leave the quotes out.
std::string quoted_etag(const std::string& etag);

bool is_busy(unsigned status);
// Throws kUnreachable if another try may succeed.
[[noreturn]] void refuse(const S3Request& request, const S3Call& call, const Xml& body);
[[noreturn]] void refuse_answer(const S3Url& url);

// Repeats `attempt` while it throws kUnreachable, with pauses that grow and are spread at random.
// Plain HTTP may damage a request on its way, so a refusal counts only if it comes several times in a row.
template <typename Attempt>
auto with_retries(const S3Url& url, const Attempt& attempt) {
  constexpr int64_t kMostPauseMs = 2'000;
  constexpr unsigned kLeastRefusals = 5;
  unsigned refusals = 0;
  std::optional<int64_t> first_failure_ms;
  for (int64_t pause_ms = 20;; pause_ms = std::min(2 * pause_ms, kMostPauseMs)) {
    try {
      return attempt();
    } catch (const Error& error) {
      const bool refused = error.fault() == Fault::kBadInput;
      refusals = refused ? refusals + 1 : 0;
      if (refused ? refusals == kLeastRefusals : error.fault() != Fault::kUnreachable) throw;
      if (!first_failure_ms) first_failure_ms = steady_ms();
      if (!refused && steady_ms() - *first_failure_ms > (ever_answered ? kPatienceMs : kFirstPatienceMs))
        fail(Fault::kFailed, "cannot reach {} ({}); check the server, and the nodes' AWS_ENDPOINT_URL",
             url.text(), error.what());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % (pause_ms + 1)));
  }
}

}  // namespace prefixsort
