#include "cluster/beacon.h"

#include <boost/asio/io_context.hpp>
#include <deque>
#include <thread>

#include "base/error.h"
#include "net/socket.h"

namespace prefixsort {
namespace {

using boost::system::error_code;

constexpr std::chrono::milliseconds kAnswerWithin{1000};

}  // namespace

struct Beacon::State {
  void answer_next() {
    listener.async_wait(Socket::wait_read, [this](error_code error) {
      try {
        while (std::optional<Socket> visitor = accept_from(listener))
          visitor->send(boost::asio::buffer(&disk, 1), 0, error);
      } catch (const Error&) {
        // Out of files. The visitor asks again.
      }
      answer_next();
    });
  }

  boost::asio::io_context io{1};
  Socket listener{io};
  EtcdDisk disk = EtcdDisk::kEmpty;
  std::thread thread;
};

Beacon::Beacon(const std::string& address, EtcdDisk disk) : state_(std::make_unique<State>()) {
  state_->disk = disk;
  listen_on(state_->listener, address);
  state_->answer_next();
  state_->thread = std::thread([this] { state_->io.run(); });
}

Beacon::~Beacon() {
  state_->io.stop();
  state_->thread.join();
}

Beacons count_beacons(const ClusterFile& cluster) {
  struct Visit {
    size_t member = 0;
    Socket socket;
    EtcdDisk disk = EtcdDisk::kOwn;
  };
  boost::asio::io_context io{1};
  std::deque<Visit> visits;
  for (size_t member = 0; member < cluster.etcd.size(); ++member) {
    const auto [host, port] = split_address(cluster.etcd[member].beacon_address);
    error_code error;
    const auto found = Resolver(io).resolve(host, std::to_string(port), Resolver::numeric_service, error);
    if (error) continue;
    Visit& visit = visits.emplace_back(Visit{member, Socket(io)});
    visit.socket.async_connect(choose_endpoint(found), [&visit](error_code refusal) {
      if (!refusal)
        visit.socket.async_receive(boost::asio::buffer(&visit.disk, 1), [](error_code, size_t) {});
    });
  }
  io.run_for(kAnswerWithin);
  Beacons beacons;
  for (const Visit& visit : visits) {
    if (visit.disk == EtcdDisk::kEmpty) ++beacons.empty;
    if (visit.disk == EtcdDisk::kCopy) ++beacons.copies;
    if (visit.disk == EtcdDisk::kEmpty || visit.disk == EtcdDisk::kCopy) beacons.members.insert(visit.member);
  }
  return beacons;
}

}  // namespace prefixsort
