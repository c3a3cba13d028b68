// The codecs against the conformance cases in the file KINETRA_FRAME_CASES, and against mutations.
#include "frames.h"

#include <doctest/doctest.h>

#include <cstdlib>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "delta.h"
#include "fuzz_targets.h"

namespace kinetra::test {
namespace {

using namespace kinetra::internal;
using Json = nlohmann::json;

Json ReadCases(const char* name) {
  const char* path = std::getenv("KINETRA_FRAME_CASES");
  std::ifstream file(path == nullptr ? "" : path);
  Json cases = Json::parse(file).at(name);
  CHECK(!cases.empty());
  return cases;
}

std::string GetBytes(const Json& hex) { return ParseHex(hex.get<std::string>()).value(); }

std::string EncodeFrame(const Json& frame) {
  const auto get_text = [&](const char* name) { return frame.value(name, ""); };
  const auto get_bytes = [&](const char* name) { return GetBytes(get_text(name)); };
  const auto get_uint = [&](const char* name) { return frame.value(name, std::uint64_t{0}); };
  const std::uint64_t channel = get_uint("channel");
  const std::string actor = get_text("actor");
  const std::int64_t expiry_millis = frame.value("expiry_millis", std::int64_t{-1});
  const std::map<std::string, std::string> encodings_by_type = {
      {"HELLO", EncodeHello(get_bytes("stream"), get_uint("epoch"), get_text("token"),
                            get_text("player"), get_uint("ticket"))},
      {"TOKEN", EncodeToken(get_text("token"))},
      {"PONG", EncodePong(get_uint("ping_id"), frame.value("client_millis", std::int64_t{0}))},
      {"REQUEST", EncodeRequest(get_uint("id"), static_cast<Operation>(get_uint("operation")),
                                actor, get_text("method"), get_bytes("body"))},
      {"WATCH", EncodeWatch(channel, actor, std::stoull(frame.value("fencing_token", "0")),
                            get_uint("sequence"))},
      {"BEGIN", EncodeBegin(channel, actor, get_bytes("session"), get_uint("first_unconfirmed"),
                            get_uint("first_unsent"))},
      {"INPUT", EncodeInput(channel, get_uint("sequence"), get_uint("confirmed_distance"),
                            frame.value("is_reply_expected", false),
                            expiry_millis < 0 ? std::nullopt : std::optional(expiry_millis),
                            get_text("method"), get_bytes("body"))},
      {"CLOSE", EncodeClose(channel)},
      {"LEAVE", EncodeLeave()},
      {"SUBSCRIBE", EncodeSubscribe(channel, actor, get_uint("start") == 1, get_bytes("cursor"))}};
  return encodings_by_type.at(get_text("type"));
}

/// Returns the value of `frame` for each field name of the cases, or null for an unknown type.
Json DescribeFrame(const GatewayFrame& frame) {
  const Json types = {"WELCOME",  "GATEWAYS", "PING",    "RESULT",     "STATE", "DELTA",
                      "DETACHED", "SESSION",  "OUTCOME", "CLOSED",     "PART",  "RENEW",
                      "GOODBYE",  "POSITION", "EVENT",   "UNCONFIRMED"};
  const std::size_t index = static_cast<std::size_t>(frame.type) - 0x41;
  if (index >= types.size()) {
    return nullptr;
  }
  Json fields = {{"type", types[index]},
                 {"status", frame.status},
                 {"fencing_token", std::to_string(frame.fencing_token)},
                 {"url", frame.body},
                 {"message", frame.body},
                 {"cursor", FormatHex(frame.cursor)},
                 {"is_gap", frame.is_gap},
                 {"action", frame.action},
                 {"delay_millis", frame.delay_millis},
                 {"ping_millis", frame.limits.ping_millis},
                 {"max_body_size", frame.limits.max_body_size},
                 {"max_channel_count", frame.limits.max_channel_count},
                 {"window_count", frame.limits.window_count},
                 {"window_size", frame.limits.window_size},
                 {"ticket", frame.ticket},
                 {"urls", frame.urls}};
  fields["channel"] = fields["id"] = fields["ping_id"] = frame.id;
  fields["sequence"] = fields["sequence_step"] = fields["first_unapplied"] = frame.sequence;
  fields["body"] = fields["edits"] = fields["session"] = fields["bytes"] = FormatHex(frame.body);
  return fields;
}

/// Starts the corpus `name` of a libFuzzer campaign, if KINETRA_CORPUS names its parent directory.
void WriteCorpus(const std::string& name, const std::vector<std::string>& seeds) {
  const char* directory = std::getenv("KINETRA_CORPUS");
  for (std::size_t index = 0; directory != nullptr && index < seeds.size(); index++) {
    std::ofstream(directory + ("/" + name + "/" + std::to_string(index)), std::ios::binary)
        << seeds[index];
  }
}

/// Runs `target` on mutations of `seeds`, and checks that it accepts some and rejects some.
void RunMutations(const std::string& name, bool (*target)(std::string_view),
                  const std::vector<std::string>& seeds, int run_count) {
  WriteCorpus(name, seeds);
  std::mt19937 random(1);
  int accepted_count = 0;
  for (int run = 0; run < run_count; run++) {
    const std::string& seed = seeds[random() % seeds.size()];
    // An exact allocation lets the sanitizer see a read past the end.
    std::vector<char> input(random() % 4 == 0 ? 1 + random() % (seed.size() + 4) : seed.size());
    seed.copy(input.data(), input.size());
    for (auto count = 1 + random() % 3; count > 0; count--) {
      const auto limit = random() % 2 == 0 ? 256U : 12U;
      input[random() % input.size()] = static_cast<char>(random() % limit);
    }
    accepted_count += target({input.data(), input.size()}) ? 1 : 0;
  }
  CHECK(accepted_count > run_count / 20);
  CHECK(accepted_count < run_count * 19 / 20);
}

TEST_CASE("encodes the client's frames") {
  for (const Json& test_case : ReadCases("client_valid")) {
    std::string message;
    for (const Json& frame : test_case.at("frames")) {
      message += EncodeFrame(frame);
    }
    CHECK_MESSAGE(
        (test_case.contains("is_decode_only") || FormatHex(message) == test_case.at("hex")),
        test_case.dump());
  }
}

TEST_CASE("decodes the gateway's frames") {
  for (const Json& test_case : ReadCases("gateway_valid")) {
    INFO(test_case.dump());
    const std::string message = GetBytes(test_case.at("hex"));
    Json expected_frames = test_case.at("frames");
    for (FieldReader reader(message); reader.HasBytes();) {
      const Json actual = DescribeFrame(ReadGatewayFrame(reader).value());
      if (!actual.is_null()) {
        expected_frames.at(0).erase("caller");  // The client has no use for it.
        for (const auto& field : expected_frames.at(0).items()) {
          CHECK_MESSAGE((actual.at(field.key()) == field.value()), field.key());
        }
        expected_frames.erase(0);
      }
    }
    CHECK(expected_frames.empty());
  }
}

TEST_CASE("rejects the invalid frames") {
  for (const Json& test_case : ReadCases("gateway_invalid")) {
    CHECK_MESSAGE(!FuzzFrames(GetBytes(test_case.at("hex"))), test_case.dump());
  }
}

TEST_CASE("applies the valid deltas up to the limit, and rejects the others") {
  const auto apply_case = [](const Json& test_case, std::size_t max_size) {
    return ApplyEdits(GetBytes(test_case.at("base")), GetBytes(test_case.at("edits")), max_size);
  };
  for (const Json& test_case : ReadCases("delta_valid")) {
    const std::string expected = GetBytes(test_case.at("result"));
    CHECK_MESSAGE((apply_case(test_case, expected.size()) == expected), test_case.dump());
    CHECK_MESSAGE(!apply_case(test_case, expected.size() - 1), test_case.dump());
  }
  for (const Json& test_case : ReadCases("delta_invalid")) {
    CHECK_MESSAGE(!apply_case(test_case, kMaxBodySize), test_case.dump());
  }
}

TEST_CASE("survives mutations of the frames") {
  std::vector<std::string> seeds;
  for (const Json& test_case : ReadCases("gateway_valid")) {
    seeds.push_back(GetBytes(test_case.at("hex")));
  }
  RunMutations("frames", FuzzFrames, seeds, 100'000);
}

TEST_CASE("survives mutations of the deltas") {
  std::vector<std::string> seeds;
  for (const Json& test_case : ReadCases("delta_valid")) {
    seeds.push_back(static_cast<char>(GetBytes(test_case.at("base")).size()) +
                    GetBytes(test_case.at("edits")));
  }
  RunMutations("delta", FuzzDelta, seeds, 100'000);
}

TEST_CASE("ends each message once in mutations of a connection") {
  // An input with its outcome; a watch with a state and a delta; a call with its result;
  // a subscription with a position and an event.
  const std::string inputs = GetBytes("010548030101aa0105490301010001064a0401030300");
  const std::string watch = GetBytes("030d450b0101000000000000000161070746050101001062");
  const std::string call = GetBytes("000c440a01000100000000000000");
  const std::string events = GetBytes("040e4e04010001074f04010108614c00");
  RunMutations("client", FuzzClient,
               {inputs, watch + call, inputs + watch + call, call + inputs, events + call}, 3'000);
}

}  // namespace
}  // namespace kinetra::test
