#include <gtest/gtest.h>

#include "net/test_nodes.h"

namespace prefixsort {
namespace {

constexpr Charge kHeld{7, Counter::kSort};

TEST(Throttle, APeerThatStopsReadingHoldsUpNoOther) {
  std::promise<void> stopped;
  std::promise<void> wake;
  Network deaf(test_options(1, false));
  deaf.serve([&](const std::shared_ptr<Incoming>& incoming) {
    if (incoming->body == "stop") {
      stopped.set_value();
      wake.get_future().wait();
    }
    echo(incoming);
  });
  Network sound(test_options(2, false));
  sound.serve(echo);
  NetworkOptions options = test_options(0, false);
  options.address_of = [&](NodeId node) {
    return fmt::format("127.0.0.1:{}", (node == 1 ? deaf : sound).port());
  };
  Network caller(std::move(options));

  const std::string large(20 << 20, 'k');
  start_call(caller, 1, "stop");
  stopped.get_future().wait();
  std::future<Reply> held = start_call(caller, 1, large, {kHeld});
  EXPECT_TRUE(eventually([&] { return caller.meter().of_job(kHeld.job).sent != ByteCounts{}; }));
  const Reply passed = start_call(caller, 2, large, {.timeout_ms = 20'000}).get();
  wake.set_value();
  EXPECT_TRUE(passed.body == large);
  EXPECT_TRUE(held.get().body == large);
}

}  // namespace
}  // namespace prefixsort
