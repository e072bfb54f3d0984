#include "client/explain/explanation.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "net/meter.h"

namespace prefixsort {
namespace {

constexpr double kLinkBytesPerS = 12.5e6;

// Ten nodes compute for 10 s, wait 10 s for the plan, and send for 20 s.
class ExplanationTest : public testing::Test {
 protected:
  ExplanationTest() {
    job_.view.mutable_record()->set_state(pb::JOB_COMMITTED);
    job_.view.mutable_report()->set_planned_ms(20'000);
    job_.verdict_ms = 40'000;
    for (int64_t ms = 0; ms <= job_.verdict_ms; ms += 1000) job_.edges_ms.push_back(ms);
    for (int node = 0; node < 10; ++node) {
      job_.nodes.push_back({.name = fmt::format("n{}", node), .input_bytes = 1 << 30});
      pb::Usage& usage = job_.nodes.back().usage;
      usage.set_link_bytes_per_s(kLinkBytesPerS);
      for (int gauge = 0; gauge < pb::Usage::Gauge_ARRAYSIZE; ++gauge)
        usage.add_series()->mutable_rises()->Resize(40, 0);
      for (const pb::Usage::Phase phase : {pb::Usage::READING, pb::Usage::RANGES})
        usage.add_spans()->set_phase(phase);
      usage.mutable_spans(0)->set_end_ms(10'000);
      usage.mutable_spans(1)->set_begin_ms(20'000);
      usage.mutable_spans(1)->set_end_ms(40'000);
      compute(node, 10, 1);
      set(node, pb::Usage::RECEIVED_BYTES, 20, 40, kLinkBytesPerS);
      pb::NodeCounts& counts = *job_.view.mutable_report()->add_nodes();
      counts.mutable_sent()->Resize(kCounters, 0);
      counts.set_sent(index_of(Counter::kSort), 250'000'000);
      counts.set_sent(index_of(Counter::kMirror), 125'000'000);
    }
  }

  void set(int node, pb::Usage::Gauge gauge, int from_s, int to_s, double per_second) {
    for (int second = from_s; second < to_s; ++second)
      job_.nodes[node].usage.mutable_series(gauge)->set_rises(second, static_cast<float>(per_second));
  }
  void compute(int node, int to_s, double cores) {
    set(node, pb::Usage::BUSY_MS, 0, to_s, 1000);
    set(node, pb::Usage::CPU_MS, 0, to_s, 1000 * cores);
  }
  // If n3 ends its reading at 20 s.
  std::string cause() {
    job_.nodes[3].usage.mutable_spans(0)->set_end_ms(20'000);
    const Json read = explain()["phases"][0];
    EXPECT_EQ(Json({read["half"], read["most"], read["last"]}), Json({10, 10, 20}));
    EXPECT_EQ(read["last_nodes"].size(), 1);
    EXPECT_EQ(read["last_nodes"][0]["name"], "n3");
    return read["last_nodes"][0]["cause"];
  }
  Json explain(uint64_t link_mbit = 0) const { return explanation_json(job_, link_mbit); }

  MeasuredJob job_;
};

TEST_F(ExplanationTest, CountsLimitsAndShares) {
  Json json = explain();
  EXPECT_EQ(json["link_mbit"], 100);
  EXPECT_EQ(json["to_verdict"]["link_limit"], 20);
  EXPECT_EQ(json["to_verdict"]["core_limit"], 10);
  EXPECT_EQ(json["to_verdict"]["shares"]["computing"], 0.25);
  EXPECT_EQ(json["to_verdict"]["shares"]["waiting_for_plan"], 0.25);
  EXPECT_EQ(json["to_verdict"]["shares"]["sending"], 0.5);
  EXPECT_TRUE(json["to_mirror"].is_null());
  EXPECT_EQ(json["timeline"][25]["mbit"], 100);
  EXPECT_TRUE(json["phases"][0]["last_nodes"].empty());

  json = explain(1000);
  EXPECT_EQ(json["to_verdict"]["link_limit"], 2);
  EXPECT_EQ(json["to_verdict"]["shares"]["waiting_for_others"], 0.5);
}

TEST_F(ExplanationTest, AMirrorBeforeTheCommitCountsTowardsItsLimit) {
  job_.view.mutable_report()->set_mirrored_ms(40'000);
  EXPECT_EQ(explain()["to_verdict"]["link_limit"], 30);
}

TEST_F(ExplanationTest, LinksThatHaveCarriedLittleHaveNoRate) {
  for (MeasuredNode& node : job_.nodes) node.usage.set_link_bytes_per_s(2000);
  EXPECT_TRUE(explain()["to_verdict"]["link_limit"].is_null());
  EXPECT_EQ(explain()["to_verdict"]["shares"]["sending"], 0);
}

TEST_F(ExplanationTest, ANewLeadersLaterPlanIsNotWaitedFor) {
  job_.view.mutable_report()->set_planned_ms(35'000);
  EXPECT_EQ(explain()["planned"], 20);
}

TEST_F(ExplanationTest, ARunningJobsPhasesAreOpen) {
  job_.view.mutable_record()->set_state(pb::JOB_RUNNING);
  job_.nodes[3].usage.mutable_spans(0)->clear_end_ms();
  Json phases = explain()["phases"];
  EXPECT_EQ(phases[0]["most"], 10);
  EXPECT_TRUE(phases[0]["last"].is_null());
  EXPECT_EQ(phases[0]["last_nodes"][0]["name"], "n3");
  EXPECT_TRUE(phases[1]["half"].is_null());
}

TEST_F(ExplanationTest, NamesASlowerMachine) {
  compute(3, 20, 0.5);
  EXPECT_EQ(cause(), "slower machine");
}

TEST_F(ExplanationTest, NamesMoreWork) {
  compute(3, 20, 1);
  EXPECT_EQ(cause(), "more CPU");
  job_.nodes[3].input_bytes *= 2;
  EXPECT_EQ(cause(), "more work");
}

TEST_F(ExplanationTest, NamesASlowerDisk) {
  set(3, pb::Usage::DISK_MS, 10, 20, 1000);
  EXPECT_EQ(cause(), "slower disk");
  EXPECT_EQ(explain()["to_verdict"]["shares"]["on_disk"], 0.025);
}

TEST_F(ExplanationTest, ANodeThatWasAsBusyAsTheOthersDidNotWait) {
  for (int node = 0; node < 10; ++node) set(node, pb::Usage::DISK_MS, 0, 10, 1000);
  set(3, pb::Usage::DISK_MS, 10, 20, 450);
  EXPECT_EQ(cause(), "unclear");
}

TEST_F(ExplanationTest, NamesAFault) {
  EXPECT_EQ(cause(), "waiting");
  set(3, pb::Usage::PAUSED_MS, 10, 20, 1000);
  EXPECT_EQ(cause(), "fault");
}

TEST_F(ExplanationTest, BlamesASlowerLinkOnlyForWorkThatUsesIt) {
  job_.nodes[3].usage.set_link_bytes_per_s(kLinkBytesPerS / 4);
  EXPECT_EQ(cause(), "waiting");
  for (int node = 0; node < 10; ++node) set(node, pb::Usage::RECEIVED_BYTES, 30, 40, 0);
  for (MeasuredNode& node : job_.nodes)
    node.usage.mutable_spans(1)->set_end_ms(node.name == "n3" ? 40'000 : 30'000);
  EXPECT_EQ(explain()["phases"][1]["last_nodes"][0]["cause"], "slower link");
}

}  // namespace
}  // namespace prefixsort
