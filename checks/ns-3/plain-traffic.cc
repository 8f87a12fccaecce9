// Plays frames on ns-3's IEEE 802.15.4 model (lr-wpan), with every radio in earshot and no acknowledgements.
//
// Input:  the number of devices, the hops of each, and a frame's bytes on the air; then for each frame, its time in
//         microseconds and its device.
// Output: for each frame that reaches the gateway, its index and the time.

#include <ns3/constant-position-mobility-model.h>
#include <ns3/core-module.h>
#include <ns3/lr-wpan-module.h>
#include <ns3/node.h>
#include <ns3/packet.h>
#include <ns3/propagation-delay-model.h>
#include <ns3/propagation-loss-model.h>
#include <ns3/single-model-spectrum-channel.h>

#include <cstring>
#include <iostream>
#include <vector>

using namespace ns3;

namespace {

constexpr uint32_t kPreambleBytes = 6;
constexpr uint32_t kMacBytes = 11;
constexpr double kReceivedDbm = -60;

// Radio 0 is the gateway. Each device is followed by its relays.
std::vector<Ptr<LrWpanNetDevice>> radios;
uint32_t hops;
uint32_t bytesOnAir;

Mac16Address AddressOf(uint32_t radio) {
    const uint8_t bytes[] = {static_cast<uint8_t>((radio + 1) >> 8), static_cast<uint8_t>(radio + 1)};
    Mac16Address address;
    address.CopyFrom(bytes);
    return address;
}

void Send(uint32_t radio, uint32_t frame) {
    std::vector<uint8_t> payload(bytesOnAir - kPreambleBytes - kMacBytes);
    std::memcpy(payload.data(), &frame, sizeof frame);
    McpsDataRequestParams request;
    request.m_dstAddr = AddressOf(radio % hops == 0 ? 0 : radio + 1);
    radios[radio]->GetMac()->McpsDataRequest(request, Create<Packet>(payload.data(), payload.size()));
}

void Received(uint32_t radio, McpsDataIndicationParams, Ptr<Packet> packet) {
    uint32_t frame;
    packet->CopyData(reinterpret_cast<uint8_t*>(&frame), sizeof frame);
    if (radio == 0) {
        std::cout << frame << ' ' << Simulator::Now().GetMicroSeconds() << '\n';
    } else {
        Simulator::ScheduleNow(&Send, radio, frame);
    }
}

void CheckLength(Ptr<const Packet> packet) {
    NS_ABORT_MSG_IF(kPreambleBytes + packet->GetSize() != bytesOnAir,
                    "a frame has " << kPreambleBytes + packet->GetSize() << " bytes on the air, not " << bytesOnAir);
}

void AddRadio(Ptr<SpectrumChannel> channel) {
    const uint32_t index = radios.size();
    auto radio = CreateObject<LrWpanNetDevice>();
    radio->SetAddress(AddressOf(index));
    radio->SetChannel(channel);
    CreateObject<Node>()->AddDevice(radio);
    radio->GetPhy()->SetMobility(CreateObject<ConstantPositionMobilityModel>());
    radio->GetPhy()->TraceConnectWithoutContext("PhyTxBegin", MakeCallback(&CheckLength));
    radio->GetMac()->SetMcpsDataIndicationCallback(MakeBoundCallback(&Received, index));
    radios.push_back(radio);
}

}  // namespace

int main() {
    uint32_t devices;
    std::cin >> devices >> hops >> bytesOnAir;
    auto channel = CreateObject<SingleModelSpectrumChannel>();
    auto loss = CreateObject<MatrixPropagationLossModel>();
    loss->SetDefaultLoss(-kReceivedDbm);
    channel->AddPropagationLossModel(loss);
    channel->SetPropagationDelayModel(CreateObject<ConstantSpeedPropagationDelayModel>());
    while (radios.size() < 1 + devices * hops) {
        AddRadio(channel);
    }
    uint64_t atUs;
    uint32_t device;
    for (uint32_t frame = 0; std::cin >> atUs >> device; frame++) {
        Simulator::Schedule(MicroSeconds(atUs), &Send, 1 + device * hops, frame);
    }
    Simulator::Run();
    Simulator::Destroy();
}
