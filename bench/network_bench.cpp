// Measures the network layer on loopback: bytes a handshake and a call, memory an idle connection, and
// calls a second. Both ends run in this process, so pin it to one core to see what a one-core node gets.

#include <malloc.h>

#include <semaphore>

#include "net/test_nodes.h"

namespace prefixsort {
namespace {

constexpr Charge kCharge{1000, Counter::kSort};

double seconds_of(const std::function<void()>& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

void measure_bytes(Network& caller) {
  const std::string body(100, 'x');
  const Reply first = caller.call(1, body, {kCharge});
  const Reply second = caller.call(1, body, {kCharge});
  fmt::print("  handshake: {} B from the dialer, {} B from the listener\n",
             first.request_wire_bytes - second.request_wire_bytes,
             first.reply_wire_bytes - second.reply_wire_bytes);
  fmt::print("  framing of a small call and its reply: {} B\n",
             second.request_wire_bytes + second.reply_wire_bytes - (2 * body.size()));
}

void measure_connections(bool tls, uint16_t port) {
  constexpr size_t kConnections = 300;
  std::vector<std::unique_ptr<Network>> callers;
  for (size_t index = 0; index < kConnections; ++index) {
    callers.push_back(std::make_unique<Network>(test_options(0, tls, port)));
    callers.back()->call(1, "warms the thread's buffers", {.lane = Lane::kControl});
  }
  const size_t before = mallinfo2().uordblks;
  const double seconds = seconds_of([&] {
    for (const auto& caller : callers) caller->call(1, "hello", {});
  });
  fmt::print("  connect, handshake and first call: {:.0f} us; heap of an idle end: {} B\n",
             seconds * 1e6 / kConnections, (mallinfo2().uordblks - before) / (2 * kConnections));
}

void measure_rate(Network& caller, size_t body_bytes, int calls, int window) {
  std::counting_semaphore<> slots(window);
  const double seconds = seconds_of([&] {
    for (int call = 0; call < calls; ++call) {
      slots.acquire();
      caller.call(1, std::string(body_bytes, 'x'), {kCharge}, [&](const Reply& reply) {
        invariant(reply.body.size() == body_bytes, "the reply is the request");
        slots.release();
      });
    }
    for (int slot = 0; slot < window; ++slot) slots.acquire();
  });
  fmt::print("  {} B each way, {} at a time: {:.0f} calls/s, {:.0f} MB/s\n", body_bytes, window,
             calls / seconds, 2e-6 * static_cast<double>(body_bytes) * calls / seconds);
}

void measure(bool tls) {
  fmt::print("{}\n", tls ? "TLS" : "plain");
  Network server(test_options(1, tls));
  server.serve(echo);
  Network caller(test_options(0, tls, server.port()));
  measure_bytes(caller);
  measure_connections(tls, server.port());
  measure_rate(caller, 100, 30'000, 1);
  measure_rate(caller, 100, 200'000, 64);
  measure_rate(caller, 16'000, 30'000, 16);
  measure_rate(caller, 500'000, 1'000, 8);
}

}  // namespace
}  // namespace prefixsort

int main() {
  prefixsort::measure(false);
  prefixsort::measure(true);
}
