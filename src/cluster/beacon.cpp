#include "cluster/beacon.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <thread>

#include "base/error.h"
#include "catalog/config/tokens.h"
#include "net/hmac.h"
#include "net/socket.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

using boost::system::error_code;

constexpr std::chrono::milliseconds kAnswerWithin{1000};
constexpr size_t kChallengeBytes = 16;
constexpr size_t kMostAnswerBytes = 4096;

// One for each token, since the other end may be a step ahead in a rotation, or behind.
std::vector<std::string> signatures(const ClusterFile& cluster, std::string_view challenge,
                                    const std::string& machine, EtcdDisk disk) try {
  std::vector<std::string> all = tokens_of(cluster)();
  for (std::string& token : all)
    token = hmac_sha256(token, fmt::format("(beacon) {}{}{}", challenge, static_cast<char>(disk), machine));
  return all;
} catch (const Error&) {
  return {};  // a member that cannot read its secrets could not join either
}

}  // namespace

struct Beacon::State {
  struct Visitor {
    Socket socket;
    boost::asio::steady_timer patience{socket.get_executor(), kAnswerWithin};
    std::string challenge = std::string(kChallengeBytes, '\0');
  };

  State(ClusterFile file, size_t member, EtcdDisk state)
      : cluster(std::move(file)), machine(cluster.etcd[member].machine), disk(state) {}

  void answer(const std::shared_ptr<Visitor>& visitor) {
    visitor->patience.async_wait([visitor](error_code error) { visitor->socket.close(error); });
    boost::asio::async_read(
        visitor->socket, boost::asio::buffer(visitor->challenge), [this, visitor](error_code error, size_t) {
          if (!error)
            for (const std::string& signature : signatures(cluster, visitor->challenge, machine, disk))
              visitor->socket.send(boost::asio::buffer(signature), 0, error);
          visitor->patience.cancel();
        });
  }

  void answer_next() {
    listener.async_wait(Socket::wait_read, [this](error_code) {
      try {
        while (std::optional<Socket> socket = accept_from(listener))
          answer(std::make_shared<Visitor>(Visitor{std::move(*socket)}));
      } catch (const Error&) {
        // Out of files. The visitor asks again.
      }
      answer_next();
    });
  }

  const ClusterFile cluster;
  const std::string machine;
  const EtcdDisk disk;
  boost::asio::io_context io{1};
  Socket listener{io};
  std::thread thread;
};

Beacon::Beacon(const ClusterFile& cluster, size_t member, EtcdDisk disk)
    : state_(std::make_unique<State>(cluster, member, disk)) {
  listen_on(state_->listener, cluster.etcd[member].beacon_address);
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
    std::string answer{};
  };
  const std::string challenge = fmt::format("{:016x}", random_id());
  boost::asio::io_context io{1};
  std::deque<Visit> visits;
  for (size_t member = 0; member < cluster.etcd.size(); ++member) {
    const auto [host, port] = split_address(cluster.etcd[member].beacon_address);
    error_code error;
    const auto found = Resolver(io).resolve(host, std::to_string(port), Resolver::numeric_service, error);
    if (error) continue;
    Visit& visit = visits.emplace_back(Visit{member, Socket(io)});
    visit.socket.async_connect(choose_endpoint(found), [&](error_code refusal) {
      if (!refusal) visit.socket.send(boost::asio::buffer(challenge), 0, refusal);
      if (!refusal)
        boost::asio::async_read(visit.socket, boost::asio::dynamic_buffer(visit.answer, kMostAnswerBytes),
                                [](error_code, size_t) {});
    });
  }
  io.run_for(kAnswerWithin);
  Beacons beacons;
  for (const Visit& visit : visits) {
    if (visit.answer.empty()) continue;
    for (const EtcdDisk disk : {EtcdDisk::kEmpty, EtcdDisk::kCopy})
      for (const std::string& signature :
           signatures(cluster, challenge, cluster.etcd[visit.member].machine, disk))
        if (visit.answer.find(signature) != std::string::npos && beacons.members.insert(visit.member).second)
          ++(disk == EtcdDisk::kEmpty ? beacons.empty : beacons.copies);
  }
  return beacons;
}

}  // namespace prefixsort
